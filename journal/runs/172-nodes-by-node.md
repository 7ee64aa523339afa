| Node | Steal, % | Turns | Bad | Good, % | As entry, % | Pass, ms | Pressure: mean; max | Cores | Refused | Switched in | Moved in | Left | Reloads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edge-c3-1 | 0 | 4732 | 3994 | 15.6 | 43.6 | 231 | 1.00; 1.06 | 3.8 | 1980 | 0 | 278 | 444 | 331 |
| edge-c3-3 | 0 | 4652 | 3962 | 14.8 | 44.7 | 227 | 1.01; 1.07 | 3.8 | 1940 | 0 | 354 | 512 | 312 |
| edge-e4-1 | 0 | 3714 | 2785 | 25.0 | 53.3 | 229 | 1.00; 1.03 | 3.8 | 1272 | 0 | 173 | 310 | 248 |
| edge-e4-2 | 0 | 4061 | 2651 | 34.7 | 54.1 | 230 | 0.99; 1.02 | 4.0 | 1238 | 0 | 268 | 470 | 458 |
| edge-e4-3 | 0 | 3674 | 2626 | 28.5 | 54.2 | 229 | 1.01; 1.06 | 4.1 | 1271 | 0 | 257 | 423 | 294 |
| edge-e4-0 | 0 | 3905 | 2476 | 36.6 | 54.2 | 223 | 0.99; 1.07 | 4.2 | 1165 | 0 | 251 | 241 | 797 |
| edge-g2-1 | 0 | 3766 | 2433 | 35.4 | 58.3 | 223 | 0.99; 1.06 | 4.0 | 1232 | 0 | 313 | 432 | 449 |
| edge-g2-2 | 3 | 3564 | 2367 | 33.6 | 57.1 | 241 | 1.01; 1.05 | 3.7 | 1167 | 0 | 339 | 413 | 639 |
| edge-c3-2 | 0 | 2444 | 2197 | 10.1 | 42.5 | 235 | 1.01; 1.04 | 3.6 | 1120 | 0 | 232 | 472 | 65 |
| edge-c4-3 | 0 | 3766 | 2192 | 41.8 | 64.9 | 225 | 0.99; 1.03 | 4.2 | 1111 | 0 | 237 | 265 | 622 |
| edge-g2-3 | 0 | 3773 | 2181 | 42.2 | 59.0 | 223 | 0.99; 1.02 | 4.1 | 1170 | 0 | 321 | 584 | 645 |
| edge-c3-0 | 2 | 2031 | 1854 | 8.7 | 43.1 | 258 | 1.01; 1.09 | 3.2 | 1088 | 0 | 465 | 890 | 94 |
| edge-c4-1 | 2 | 3549 | 1760 | 50.4 | 62.6 | 234 | 0.99; 1.15 | 3.9 | 898 | 0 | 423 | 613 | 787 |
| edge-h4-1 | 0 | 3255 | 1684 | 48.3 | 64.9 | 216 | 0.99; 1.06 | 4.5 | 923 | 0 | 267 | 404 | 532 |
| edge-b2-2 | 0 | 2962 | 1675 | 43.5 | 56.2 | 212 | 0.98; 1.07 | 4.4 | 976 | 0 | 283 | 333 | 538 |
| edge-c4-0 | 0 | 3605 | 1627 | 54.9 | 61.4 | 214 | 0.98; 1.04 | 4.3 | 894 | 0 | 128 | 198 | 1008 |
| edge-a2-0 | 3 | 3021 | 1626 | 46.2 | 65.3 | 231 | 1.00; 1.18 | 4.1 | 885 | 0 | 362 | 418 | 582 |
| edge-b2-0 | 0 | 3111 | 1608 | 48.3 | 56.9 | 216 | 0.98; 1.02 | 4.4 | 895 | 1 | 185 | 257 | 559 |
| edge-h4-0 | 0 | 3221 | 1504 | 53.3 | 64.1 | 215 | 0.98; 1.07 | 4.6 | 846 | 0 | 558 | 549 | 927 |
| edge-a2-2 | 1 | 3245 | 1489 | 54.1 | 63.3 | 222 | 0.99; 1.03 | 4.4 | 796 | 0 | 199 | 257 | 742 |
| edge-c5-2 | 14 | 2474 | 1478 | 40.3 | 53.6 | 267 | 1.03; 2.12 | 3.8 | 710 | 0 | 390 | 597 | 948 |
| edge-h1-1 | 0 | 3123 | 1431 | 54.2 | 70.5 | 210 | 0.98; 1.07 | 4.6 | 869 | 0 | 193 | 186 | 752 |
| edge-h5-3 | 6 | 2472 | 1406 | 43.1 | 64.6 | 243 | 1.00; 1.07 | 3.6 | 809 | 0 | 609 | 947 | 465 |
| edge-b4-0 | 0 | 2493 | 1395 | 44.0 | 63.2 | 214 | 1.00; 1.04 | 4.7 | 794 | 0 | 172 | 240 | 369 |
| edge-h4-3 | 0 | 3354 | 1384 | 58.7 | 66.4 | 217 | 0.97; 1.02 | 4.5 | 820 | 0 | 306 | 395 | 985 |
| edge-a1-3 | 5 | 2586 | 1337 | 48.3 | 68.7 | 226 | 0.99; 1.09 | 3.9 | 749 | 1 | 374 | 420 | 567 |
| edge-c4-2 | 0 | 3420 | 1333 | 61.0 | 63.1 | 218 | 0.98; 1.03 | 4.4 | 749 | 0 | 181 | 214 | 1274 |
| edge-b5-2 | 10 | 2874 | 1296 | 54.9 | 65.1 | 235 | 0.98; 1.11 | 3.6 | 656 | 0 | 256 | 285 | 891 |
| edge-a1-1 | 0 | 3086 | 1278 | 58.6 | 70.4 | 197 | 0.97; 1.02 | 4.7 | 815 | 1 | 202 | 187 | 874 |
| edge-c5-0 | 2 | 2992 | 1268 | 57.6 | 61.4 | 217 | 0.97; 1.04 | 4.4 | 701 | 0 | 296 | 366 | 741 |
| edge-f2-2 | 3 | 2527 | 1256 | 50.3 | 61.7 | 218 | 0.97; 1.03 | 4.4 | 691 | 0 | 271 | 335 | 449 |
| edge-b1-3 | 12 | 2640 | 1243 | 52.9 | 66.4 | 224 | 0.98; 1.52 | 3.7 | 585 | 1 | 465 | 601 | 1203 |
| edge-f2-0 | 8 | 2415 | 1232 | 49.0 | 64.0 | 217 | 1.00; 1.65 | 3.9 | 704 | 0 | 403 | 478 | 894 |
| edge-h5-0 | 0 | 3743 | 1222 | 67.4 | 64.7 | 222 | 0.97; 1.01 | 4.3 | 611 | 1 | 292 | 367 | 1174 |
| edge-f2-1 | 0 | 3057 | 1221 | 60.1 | 65.1 | 194 | 0.94; 1.02 | 4.5 | 733 | 0 | 279 | 234 | 924 |
| edge-d2-3 | 11 | 2520 | 1220 | 51.6 | 69.1 | 231 | 0.99; 1.49 | 3.6 | 617 | 6 | 385 | 629 | 766 |
| edge-h5-2 | 17 | 2248 | 1210 | 46.2 | 60.1 | 288 | 0.99; 1.57 | 3.7 | 564 | 0 | 390 | 735 | 880 |
| edge-a2-1 | 1 | 3412 | 1197 | 64.9 | 66.3 | 222 | 0.98; 1.06 | 4.4 | 711 | 0 | 242 | 220 | 1161 |
| edge-c5-1 | 1 | 3360 | 1193 | 64.5 | 61.7 | 218 | 0.96; 1.07 | 4.4 | 556 | 0 | 286 | 256 | 1339 |
| edge-b5-0 | 1 | 2308 | 1168 | 49.4 | 65.2 | 219 | 1.00; 1.17 | 4.5 | 688 | 0 | 315 | 331 | 418 |
| edge-h3-1 | 3 | 2478 | 1166 | 52.9 | 69.7 | 225 | 0.98; 1.03 | 4.2 | 652 | 0 | 274 | 311 | 601 |
| edge-h5-1 | 1 | 3703 | 1163 | 68.6 | 66.5 | 221 | 0.96; 1.01 | 4.3 | 580 | 0 | 231 | 273 | 1306 |
| edge-d2-0 | 1 | 3243 | 1162 | 64.2 | 70.4 | 214 | 0.97; 1.02 | 4.6 | 607 | 0 | 239 | 234 | 1211 |
| edge-d5-2 | 4 | 2520 | 1151 | 54.3 | 76.0 | 224 | 0.99; 1.08 | 4.4 | 658 | 2 | 333 | 339 | 587 |
| edge-b1-1 | 0 | 2523 | 1133 | 55.1 | 70.2 | 215 | 0.98; 1.03 | 4.7 | 628 | 0 | 284 | 310 | 732 |
| edge-h4-2 | 1 | 3456 | 1120 | 67.6 | 67.4 | 216 | 0.97; 1.03 | 4.5 | 644 | 0 | 192 | 251 | 1408 |
| edge-f3-3 | 2 | 2746 | 1119 | 59.2 | 78.1 | 207 | 0.98; 1.28 | 4.6 | 644 | 1 | 397 | 504 | 694 |
| edge-b4-2 | 0 | 3075 | 1110 | 63.9 | 63.8 | 210 | 0.97; 1.02 | 4.5 | 581 | 1 | 258 | 206 | 1186 |
| edge-a2-3 | 0 | 3483 | 1103 | 68.3 | 64.9 | 215 | 0.97; 1.02 | 4.6 | 709 | 0 | 305 | 168 | 1557 |
| edge-b3-3 | 0 | 3867 | 1099 | 71.6 | 75.2 | 208 | 0.96; 1.01 | 4.5 | 627 | 0 | 223 | 241 | 1237 |
| edge-h1-3 | 0 | 3310 | 1088 | 67.1 | 69.8 | 213 | 0.97; 1.03 | 4.5 | 653 | 0 | 229 | 206 | 1404 |
| edge-c1-0 | 0 | 3449 | 1083 | 68.6 | 72.9 | 204 | 0.96; 1.01 | 4.6 | 683 | 0 | 308 | 255 | 1265 |
| edge-b5-3 | 0 | 2957 | 1070 | 63.8 | 66.5 | 213 | 0.98; 1.04 | 4.5 | 651 | 0 | 179 | 180 | 905 |
| edge-a5-3 | 1 | 3179 | 1038 | 67.3 | 77.8 | 205 | 0.94; 1.00 | 4.6 | 602 | 1 | 305 | 198 | 1484 |
| edge-g2-0 | 27 | 1309 | 1038 | 20.7 | 50.1 | 343 | 0.92; 1.49 | 2.6 | 345 | 0 | 285 | 716 | 426 |
| edge-b2-1 | 11 | 1290 | 1036 | 19.7 | 51.4 | 281 | 1.01; 1.33 | 3.4 | 549 | 0 | 317 | 779 | 257 |
| edge-b4-3 | 13 | 1822 | 1036 | 43.1 | 57.8 | 267 | 1.01; 1.41 | 3.9 | 565 | 0 | 361 | 644 | 384 |
| edge-e2-1 | 0 | 2803 | 1032 | 63.2 | 75.5 | 215 | 0.96; 1.03 | 4.6 | 702 | 0 | 213 | 303 | 627 |
| edge-e1-1 | 0 | 3013 | 1030 | 65.8 | 69.9 | 204 | 0.96; 1.04 | 4.5 | 610 | 3 | 214 | 240 | 997 |
| edge-c2-3 | 0 | 3353 | 1029 | 69.3 | 80.6 | 211 | 0.96; 1.18 | 4.6 | 535 | 0 | 329 | 275 | 1453 |
| edge-b4-1 | 7 | 3075 | 1027 | 66.6 | 63.2 | 223 | 0.95; 1.13 | 4.1 | 468 | 2 | 380 | 362 | 1326 |
| edge-c5-3 | 22 | 1485 | 1022 | 31.2 | 52.7 | 322 | 1.02; 1.27 | 3.6 | 539 | 0 | 359 | 738 | 287 |
| edge-f5-0 | 0 | 3120 | 1017 | 67.4 | 75.1 | 205 | 0.97; 1.04 | 4.7 | 644 | 1 | 267 | 293 | 925 |
| edge-d3-2 | 6 | 2351 | 1015 | 56.8 | 71.3 | 223 | 0.97; 1.14 | 4.1 | 556 | 0 | 349 | 397 | 778 |
| edge-d4-1 | 9 | 1872 | 1015 | 45.8 | 70.7 | 229 | 0.97; 1.14 | 3.7 | 571 | 0 | 385 | 603 | 529 |
| edge-c1-3 | 0 | 3421 | 1012 | 70.4 | 74.7 | 206 | 0.96; 1.04 | 4.6 | 618 | 0 | 352 | 265 | 1536 |
| edge-d3-1 | 3 | 2799 | 1009 | 64.0 | 69.6 | 224 | 0.98; 1.05 | 4.1 | 605 | 0 | 175 | 331 | 534 |
| edge-h1-0 | 0 | 3418 | 1003 | 70.7 | 70.2 | 213 | 0.97; 1.07 | 4.4 | 571 | 0 | 233 | 352 | 932 |
| edge-d3-3 | 4 | 3059 | 1000 | 67.3 | 71.6 | 223 | 0.97; 1.02 | 4.2 | 547 | 0 | 275 | 365 | 1056 |
| edge-e1-2 | 1 | 3085 | 998 | 67.6 | 72.8 | 206 | 0.96; 1.05 | 4.7 | 569 | 0 | 259 | 200 | 1399 |
| edge-b3-1 | 0 | 3719 | 993 | 73.3 | 75.5 | 203 | 0.95; 1.01 | 4.5 | 524 | 0 | 288 | 249 | 1569 |
| edge-h1-2 | 1 | 3345 | 988 | 70.5 | 70.8 | 213 | 0.97; 1.07 | 4.4 | 583 | 0 | 333 | 333 | 1231 |
| edge-f5-1 | 0 | 3123 | 980 | 68.6 | 75.2 | 204 | 0.96; 1.00 | 4.7 | 590 | 0 | 138 | 148 | 988 |
| edge-d4-2 | 1 | 2556 | 977 | 61.8 | 72.5 | 207 | 0.96; 1.01 | 4.7 | 571 | 0 | 222 | 244 | 751 |
| edge-b5-1 | 0 | 3024 | 974 | 67.8 | 68.3 | 207 | 0.98; 1.02 | 4.5 | 625 | 0 | 225 | 236 | 983 |
| edge-f4-3 | 0 | 3388 | 973 | 71.3 | 90.2 | 203 | 0.95; 1.00 | 4.8 | 474 | 0 | 258 | 157 | 1368 |
| edge-c1-1 | 1 | 3383 | 971 | 71.3 | 72.6 | 206 | 0.96; 1.01 | 4.7 | 586 | 0 | 301 | 184 | 1448 |
| edge-a3-2 | 0 | 2788 | 959 | 65.6 | 79.3 | 208 | 0.96; 1.02 | 4.6 | 490 | 1 | 222 | 303 | 805 |
| edge-h2-0 | 6 | 2911 | 943 | 67.6 | 82.1 | 212 | 0.90; 1.24 | 3.9 | 324 | 0 | 440 | 338 | 1360 |
| cloud-h-2 | 19 | 1421 | 939 | 33.9 | - | 269 | 0.98; 1.28 | 3.3 | 382 | 1 | 374 | 697 | 616 |
| edge-d2-2 | 0 | 2779 | 934 | 66.4 | 68.3 | 211 | 0.96; 1.03 | 4.5 | 525 | 0 | 256 | 314 | 602 |
| edge-f1-0 | 2 | 3688 | 929 | 74.8 | 83.3 | 199 | 0.92; 1.45 | 4.5 | 341 | 0 | 432 | 199 | 2047 |
| edge-e2-2 | 0 | 2920 | 928 | 68.2 | 76.7 | 211 | 0.97; 1.06 | 4.6 | 570 | 0 | 177 | 189 | 996 |
| edge-f1-2 | 0 | 3365 | 924 | 72.5 | 83.2 | 202 | 0.96; 1.02 | 4.7 | 520 | 0 | 143 | 126 | 1299 |
| edge-b1-0 | 0 | 2677 | 919 | 65.7 | 69.0 | 208 | 0.96; 1.06 | 4.6 | 535 | 0 | 263 | 173 | 1047 |
| edge-g5-2 | 1 | 2712 | 917 | 66.2 | 84.2 | 212 | 0.96; 1.03 | 4.7 | 488 | 0 | 202 | 235 | 1109 |
| edge-e1-0 | 3 | 2620 | 909 | 65.3 | 70.2 | 214 | 0.97; 1.17 | 4.4 | 490 | 0 | 386 | 507 | 941 |
| edge-c2-1 | 0 | 3340 | 907 | 72.8 | 78.8 | 211 | 0.95; 1.01 | 4.6 | 490 | 0 | 286 | 194 | 1537 |
| edge-e5-2 | 0 | 2907 | 907 | 68.8 | 80.6 | 209 | 0.95; 1.03 | 4.6 | 541 | 12 | 348 | 230 | 1039 |
| edge-h3-2 | 4 | 2603 | 907 | 65.2 | 70.1 | 230 | 0.97; 1.03 | 4.0 | 491 | 0 | 280 | 338 | 935 |
| edge-a3-3 | 10 | 1970 | 901 | 54.3 | 77.2 | 232 | 0.97; 1.06 | 3.6 | 493 | 0 | 309 | 473 | 463 |
| edge-d1-3 | 0 | 3056 | 901 | 70.5 | 85.8 | 206 | 0.96; 1.02 | 4.6 | 404 | 0 | 211 | 194 | 900 |
| edge-f5-2 | 1 | 3388 | 891 | 73.7 | 74.3 | 206 | 0.96; 1.02 | 4.7 | 481 | 0 | 249 | 169 | 1482 |
| edge-c2-0 | 0 | 3326 | 889 | 73.3 | 79.0 | 210 | 0.96; 1.02 | 4.5 | 493 | 0 | 226 | 252 | 1060 |
| edge-h3-3 | 3 | 2888 | 888 | 69.3 | 70.6 | 217 | 0.96; 1.06 | 4.3 | 535 | 0 | 185 | 201 | 925 |
| edge-a1-0 | 0 | 3420 | 885 | 74.1 | 70.6 | 197 | 0.95; 1.02 | 4.6 | 482 | 0 | 261 | 239 | 1240 |
| edge-f2-3 | 3 | 2845 | 876 | 69.2 | 65.6 | 215 | 0.95; 1.01 | 4.3 | 438 | 1 | 224 | 322 | 1001 |
| cloud-a-1 | 0 | 3062 | 875 | 71.4 | - | 215 | 0.90; 0.99 | 4.6 | 69 | 0 | 362 | 105 | 1567 |
| edge-e3-2 | 0 | 2987 | 873 | 70.8 | 85.4 | 213 | 0.95; 1.05 | 4.6 | 427 | 3 | 326 | 198 | 1072 |
| edge-a5-0 | 2 | 2515 | 857 | 65.9 | 78.1 | 210 | 0.96; 1.13 | 4.4 | 481 | 0 | 300 | 261 | 695 |
| cloud-h-0 | 10 | 1783 | 857 | 51.9 | - | 235 | 0.97; 1.03 | 3.9 | 384 | 0 | 213 | 255 | 545 |
| edge-d5-0 | 0 | 2672 | 852 | 68.1 | 77.1 | 202 | 0.95; 1.08 | 4.7 | 483 | 0 | 224 | 226 | 797 |
| edge-d3-0 | 0 | 3145 | 849 | 73.0 | 73.1 | 202 | 0.95; 1.00 | 4.5 | 557 | 0 | 260 | 241 | 1187 |
| edge-d2-1 | 2 | 3106 | 845 | 72.8 | 69.7 | 216 | 0.94; 1.00 | 4.3 | 396 | 0 | 208 | 213 | 1300 |
| edge-g4-0 | 2 | 3432 | 839 | 75.6 | 84.7 | 210 | 0.94; 1.03 | 4.6 | 358 | 1 | 275 | 180 | 1731 |
| edge-e2-3 | 0 | 3164 | 838 | 73.5 | 76.2 | 212 | 0.96; 1.08 | 4.6 | 532 | 1 | 243 | 233 | 1286 |
| edge-b3-0 | 1 | 3692 | 837 | 77.3 | 75.2 | 197 | 0.94; 1.01 | 4.7 | 423 | 0 | 241 | 154 | 1910 |
| edge-b3-2 | 0 | 3722 | 831 | 77.7 | 75.8 | 205 | 0.94; 1.01 | 4.6 | 398 | 0 | 183 | 142 | 1664 |
| edge-f3-0 | 2 | 3356 | 825 | 75.4 | 78.1 | 202 | 0.93; 1.13 | 4.5 | 320 | 1 | 349 | 328 | 1393 |
| edge-g1-2 | 1 | 3105 | 815 | 73.8 | 86.4 | 205 | 0.93; 1.02 | 4.6 | 276 | 2 | 254 | 153 | 1373 |
| edge-d4-3 | 0 | 2543 | 814 | 68.0 | 72.4 | 196 | 0.96; 1.03 | 4.6 | 437 | 0 | 308 | 385 | 790 |
| edge-a4-3 | 0 | 3105 | 813 | 73.8 | 87.5 | 209 | 0.94; 1.01 | 4.6 | 321 | 0 | 303 | 249 | 1519 |
| edge-b1-2 | 0 | 2685 | 809 | 69.9 | 68.9 | 209 | 0.96; 1.02 | 4.6 | 432 | 0 | 198 | 284 | 761 |
| edge-g1-3 | 0 | 3257 | 806 | 75.3 | 84.9 | 200 | 0.93; 1.11 | 4.6 | 285 | 0 | 272 | 170 | 1688 |
| edge-d1-1 | 1 | 3218 | 803 | 75.0 | 85.5 | 205 | 0.93; 1.02 | 4.6 | 215 | 0 | 262 | 188 | 1614 |
| edge-f5-3 | 0 | 3380 | 791 | 76.6 | 75.1 | 203 | 0.95; 1.03 | 4.7 | 436 | 0 | 259 | 181 | 1455 |
| edge-f3-2 | 0 | 3339 | 782 | 76.6 | 79.3 | 202 | 0.93; 1.01 | 4.7 | 304 | 0 | 272 | 253 | 1536 |
| edge-e5-1 | 6 | 2014 | 780 | 61.3 | 79.8 | 226 | 0.97; 1.42 | 4.1 | 335 | 2 | 451 | 394 | 728 |
| edge-d5-1 | 0 | 3059 | 772 | 74.8 | 77.3 | 199 | 0.94; 1.03 | 4.7 | 433 | 3 | 218 | 159 | 1206 |
| edge-c1-2 | 1 | 3352 | 768 | 77.1 | 73.8 | 201 | 0.96; 1.06 | 4.7 | 416 | 0 | 209 | 129 | 1623 |
| edge-f3-1 | 1 | 3723 | 764 | 79.5 | 77.6 | 196 | 0.89; 1.00 | 4.7 | 171 | 5 | 336 | 127 | 2250 |
| edge-h3-0 | 1 | 2249 | 745 | 66.9 | 68.8 | 211 | 0.97; 1.03 | 4.4 | 474 | 0 | 181 | 250 | 319 |
| cloud-a-0 | 11 | 1420 | 738 | 48.0 | - | 246 | 0.95; 1.37 | 3.8 | 318 | 0 | 291 | 522 | 495 |
| edge-f1-1 | 0 | 3692 | 718 | 80.6 | 83.2 | 194 | 0.90; 1.05 | 4.7 | 227 | 1 | 359 | 116 | 2393 |
| edge-g4-1 | 1 | 3393 | 712 | 79.0 | 84.1 | 205 | 0.94; 1.06 | 4.7 | 308 | 0 | 281 | 234 | 1691 |
| edge-h2-2 | 1 | 3440 | 707 | 79.4 | 81.0 | 199 | 0.91; 1.00 | 4.4 | 267 | 1 | 301 | 163 | 1826 |
| edge-a4-2 | 0 | 3371 | 704 | 79.1 | 87.9 | 199 | 0.91; 1.02 | 4.5 | 157 | 0 | 301 | 173 | 1666 |
| edge-d1-0 | 0 | 3276 | 704 | 78.5 | 88.0 | 200 | 0.92; 1.03 | 4.6 | 167 | 1 | 311 | 195 | 1768 |
| edge-a5-1 | 3 | 3049 | 700 | 77.0 | 78.2 | 212 | 0.95; 1.01 | 4.5 | 386 | 0 | 168 | 170 | 1205 |
| edge-c2-2 | 0 | 3545 | 698 | 80.3 | 78.0 | 206 | 0.93; 1.02 | 4.6 | 286 | 0 | 281 | 152 | 2058 |
| edge-h2-1 | 0 | 3216 | 697 | 78.3 | 82.4 | 203 | 0.92; 1.03 | 4.6 | 268 | 0 | 231 | 154 | 1511 |
| edge-a3-1 | 1 | 3522 | 688 | 80.5 | 79.3 | 200 | 0.92; 1.00 | 4.6 | 130 | 1 | 305 | 92 | 2095 |
| edge-g3-1 | 0 | 2631 | 688 | 73.9 | 86.2 | 200 | 0.95; 1.03 | 4.7 | 361 | 46 | 269 | 342 | 826 |
| cloud-e-2 | 5 | 2376 | 684 | 71.2 | - | 222 | 0.90; 1.00 | 4.2 | 74 | 0 | 307 | 169 | 1088 |
| edge-d1-2 | 1 | 3478 | 681 | 80.4 | 85.8 | 199 | 0.89; 1.01 | 4.4 | 149 | 0 | 509 | 203 | 2021 |
| cloud-a-2 | 6 | 1842 | 676 | 63.3 | - | 225 | 0.91; 1.17 | 4.1 | 157 | 0 | 218 | 241 | 642 |
| edge-g3-0 | 0 | 2739 | 671 | 75.5 | 85.8 | 198 | 0.93; 1.01 | 4.7 | 363 | 0 | 210 | 280 | 1114 |
| edge-a3-0 | 0 | 2983 | 664 | 77.7 | 78.5 | 200 | 0.93; 1.01 | 4.6 | 198 | 0 | 204 | 190 | 1205 |
| edge-e3-0 | 0 | 3199 | 663 | 79.3 | 87.0 | 209 | 0.93; 1.00 | 4.6 | 155 | 5 | 228 | 106 | 1544 |
| edge-a1-2 | 1 | 3264 | 657 | 79.9 | 72.6 | 200 | 0.93; 1.02 | 4.6 | 270 | 0 | 244 | 153 | 1664 |
| edge-b2-3 | 31 | 667 | 657 | 1.5 | 48.4 | 435 | 0.95; 1.24 | 2.4 | 223 | 0 | 159 | 686 | 220 |
| cloud-a-3 | 0 | 2544 | 634 | 75.1 | - | 214 | 0.88; 0.99 | 4.5 | 43 | 0 | 293 | 177 | 1108 |
| edge-g5-3 | 0 | 2912 | 632 | 78.3 | 87.0 | 208 | 0.94; 1.01 | 4.7 | 217 | 0 | 156 | 93 | 1413 |
| edge-e3-1 | 0 | 2978 | 628 | 78.9 | 87.1 | 208 | 0.92; 1.00 | 4.5 | 105 | 0 | 190 | 127 | 1232 |
| edge-e5-0 | 0 | 2899 | 626 | 78.4 | 81.9 | 209 | 0.95; 1.03 | 4.6 | 260 | 2 | 242 | 201 | 1120 |
| edge-g4-2 | 0 | 3586 | 626 | 82.5 | 84.6 | 201 | 0.93; 1.02 | 4.7 | 260 | 0 | 252 | 132 | 1668 |
| edge-g4-3 | 1 | 3486 | 625 | 82.1 | 86.3 | 201 | 0.90; 1.03 | 4.7 | 201 | 0 | 340 | 184 | 2015 |
| edge-g5-1 | 0 | 3328 | 616 | 81.5 | 86.6 | 201 | 0.89; 1.01 | 4.5 | 85 | 0 | 428 | 164 | 1487 |
| edge-h2-3 | 0 | 2406 | 608 | 74.7 | 80.8 | 202 | 0.95; 1.04 | 4.7 | 321 | 0 | 136 | 230 | 592 |
| edge-f1-3 | 0 | 3550 | 607 | 82.9 | 84.9 | 194 | 0.89; 1.00 | 4.7 | 202 | 0 | 315 | 171 | 1838 |
| cloud-e-3 | 3 | 1227 | 606 | 50.6 | - | 231 | 0.93; 1.05 | 4.7 | 291 | 0 | 132 | 273 | 240 |
| edge-d4-0 | 0 | 3196 | 595 | 81.4 | 73.7 | 192 | 0.90; 1.02 | 4.6 | 130 | 0 | 254 | 177 | 1417 |
| edge-a4-1 | 2 | 3577 | 589 | 83.5 | 89.2 | 200 | 0.88; 1.00 | 4.3 | 58 | 0 | 433 | 126 | 2136 |
| edge-a4-0 | 2 | 3194 | 584 | 81.7 | 89.0 | 208 | 0.92; 1.00 | 4.4 | 80 | 0 | 237 | 129 | 1588 |
| edge-e3-3 | 1 | 3167 | 580 | 81.7 | 86.8 | 211 | 0.92; 0.99 | 4.4 | 85 | 0 | 286 | 160 | 1628 |
| cloud-e-0 | 1 | 2563 | 572 | 77.7 | - | 218 | 0.87; 1.03 | 4.4 | 49 | 0 | 266 | 139 | 1308 |
| edge-a5-2 | 1 | 3344 | 569 | 83.0 | 79.7 | 204 | 0.92; 1.00 | 4.5 | 220 | 0 | 267 | 118 | 1401 |
| edge-f4-1 | 0 | 4030 | 566 | 86.0 | 91.7 | 189 | 0.85; 0.96 | 4.7 | 8 | 2 | 435 | 57 | 2522 |
| edge-g1-1 | 1 | 2570 | 565 | 78.0 | 85.2 | 212 | 0.94; 1.01 | 4.4 | 176 | 0 | 170 | 205 | 983 |
| edge-g3-2 | 1 | 3199 | 562 | 82.4 | 86.0 | 198 | 0.90; 1.03 | 4.6 | 148 | 40 | 259 | 149 | 1530 |
| edge-f4-0 | 0 | 4798 | 551 | 88.5 | 92.0 | 180 | 0.81; 1.01 | 4.4 | 11 | 0 | 852 | 49 | 3442 |
| edge-g3-3 | 1 | 3055 | 539 | 82.4 | 85.5 | 203 | 0.92; 0.99 | 4.6 | 99 | 0 | 232 | 189 | 1420 |
| cloud-e-1 | 0 | 2181 | 538 | 75.3 | - | 214 | 0.84; 0.99 | 4.5 | 35 | 0 | 242 | 195 | 961 |
| cloud-h-1 | 0 | 2327 | 527 | 77.4 | - | 215 | 0.87; 1.01 | 4.5 | 68 | 0 | 354 | 151 | 940 |
| edge-f4-2 | 0 | 4498 | 526 | 88.3 | 91.6 | 181 | 0.82; 1.00 | 4.5 | 35 | 1 | 713 | 61 | 3247 |
| edge-d5-3 | 1 | 3220 | 519 | 83.9 | 75.3 | 201 | 0.92; 1.02 | 4.8 | 116 | 0 | 248 | 143 | 1756 |
| cloud-h-3 | 1 | 2051 | 498 | 75.7 | - | 220 | 0.92; 1.01 | 4.6 | 121 | 1 | 203 | 161 | 683 |
| edge-e1-3 | 21 | 649 | 495 | 23.7 | 69.6 | 285 | 0.90; 1.13 | 2.4 | 159 | 2 | 169 | 623 | 220 |
| edge-e5-3 | 0 | 3169 | 477 | 84.9 | 82.1 | 201 | 0.89; 0.99 | 4.5 | 57 | 8 | 310 | 89 | 1441 |
| edge-g1-0 | 1 | 2920 | 475 | 83.7 | 85.8 | 206 | 0.91; 1.01 | 4.5 | 62 | 0 | 212 | 228 | 1099 |
| edge-e2-0 | 0 | 3662 | 444 | 87.9 | 77.1 | 197 | 0.89; 1.00 | 4.5 | 55 | 4 | 341 | 120 | 1947 |
| edge-g5-0 | 0 | 3331 | 441 | 86.8 | 88.9 | 200 | 0.88; 0.97 | 4.6 | 33 | 0 | 267 | 124 | 1703 |
