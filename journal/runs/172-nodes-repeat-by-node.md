| Node | Steal, % | Turns | Bad | Good, % | As entry, % | Pass, ms | Pressure: mean; max | Cores | Refused | Switched in | Moved in | Left | Reloads |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edge-f3-0 | 14 | 2604 | 1098 | 57.8 | 83.7 | 221 | 0.90; 1.49 | 3.7 | 518 | 0 | 451 | 616 | 1110 |
| edge-h1-3 | 0 | 2987 | 1074 | 64.0 | 89.5 | 246 | 0.95; 1.04 | 4.0 | 566 | 0 | 129 | 849 | 121 |
| edge-f2-3 | 2 | 3004 | 964 | 67.9 | 80.7 | 230 | 0.91; 1.15 | 4.2 | 457 | 0 | 230 | 528 | 589 |
| edge-f2-1 | 3 | 2743 | 956 | 65.1 | 82.0 | 225 | 0.90; 1.25 | 3.8 | 581 | 1 | 321 | 623 | 683 |
| edge-c4-0 | 0 | 1998 | 829 | 58.5 | 89.3 | 253 | 0.96; 1.04 | 3.5 | 290 | 1 | 149 | 604 | 67 |
| edge-f2-0 | 5 | 2926 | 755 | 74.2 | 83.4 | 227 | 0.89; 1.08 | 3.8 | 179 | 1 | 219 | 476 | 644 |
| edge-c1-3 | 0 | 2520 | 703 | 72.1 | 85.5 | 232 | 0.93; 1.04 | 4.5 | 340 | 0 | 122 | 422 | 265 |
| edge-h4-2 | 6 | 2829 | 677 | 76.1 | 89.7 | 216 | 0.86; 1.38 | 4.0 | 255 | 1 | 346 | 476 | 1245 |
| edge-c1-0 | 3 | 2833 | 667 | 76.5 | 84.5 | 209 | 0.90; 1.52 | 3.9 | 156 | 1 | 289 | 474 | 743 |
| edge-g2-0 | 13 | 1622 | 657 | 59.5 | 88.7 | 241 | 0.94; 1.38 | 3.7 | 220 | 1 | 209 | 600 | 436 |
| edge-a4-1 | 0 | 2808 | 621 | 77.9 | 82.2 | 229 | 0.93; 1.00 | 4.7 | 317 | 0 | 187 | 340 | 608 |
| edge-a4-0 | 2 | 2161 | 604 | 72.0 | 80.0 | 239 | 0.93; 1.02 | 4.2 | 232 | 0 | 108 | 469 | 303 |
| edge-c4-3 | 1 | 1803 | 569 | 68.4 | 89.1 | 244 | 0.91; 1.00 | 3.2 | 161 | 0 | 121 | 412 | 166 |
| edge-f3-1 | 1 | 3257 | 550 | 83.1 | 82.8 | 209 | 0.87; 1.02 | 5.0 | 245 | 0 | 226 | 233 | 1018 |
| edge-b2-1 | 3 | 2969 | 549 | 81.5 | 88.6 | 234 | 0.91; 1.02 | 4.2 | 214 | 0 | 135 | 423 | 529 |
| edge-f4-1 | 6 | 2948 | 534 | 81.9 | 93.3 | 219 | 0.87; 1.56 | 4.1 | 108 | 0 | 278 | 392 | 924 |
| edge-b4-2 | 2 | 2717 | 514 | 81.1 | 92.8 | 230 | 0.91; 1.08 | 4.0 | 305 | 0 | 249 | 321 | 1038 |
| edge-f2-2 | 1 | 3219 | 501 | 84.4 | 83.1 | 213 | 0.89; 1.01 | 4.5 | 249 | 0 | 290 | 281 | 1303 |
| edge-e3-1 | 0 | 3237 | 488 | 84.9 | 90.9 | 236 | 0.92; 1.01 | 4.3 | 215 | 0 | 98 | 473 | 264 |
| edge-h1-2 | 0 | 2651 | 477 | 82.0 | 90.3 | 232 | 0.90; 1.01 | 4.0 | 189 | 0 | 161 | 412 | 355 |
| edge-b5-2 | 9 | 2118 | 476 | 77.5 | 88.3 | 231 | 0.87; 1.08 | 3.1 | 116 | 0 | 168 | 489 | 411 |
| edge-a5-3 | 0 | 2592 | 474 | 81.7 | 91.1 | 234 | 0.90; 1.06 | 3.8 | 242 | 0 | 191 | 444 | 523 |
| edge-a4-2 | 1 | 2504 | 467 | 81.3 | 81.8 | 232 | 0.93; 1.01 | 4.7 | 206 | 1 | 156 | 496 | 434 |
| edge-b2-2 | 6 | 2604 | 464 | 82.2 | 88.1 | 224 | 0.87; 1.19 | 3.7 | 159 | 0 | 270 | 456 | 826 |
| edge-e3-0 | 4 | 2956 | 455 | 84.6 | 90.7 | 233 | 0.89; 1.07 | 3.6 | 205 | 0 | 155 | 378 | 591 |
| edge-a1-2 | 6 | 2326 | 448 | 80.7 | 87.0 | 236 | 0.91; 1.01 | 3.9 | 163 | 0 | 120 | 382 | 355 |
| edge-e2-2 | 1 | 1602 | 448 | 72.0 | 86.2 | 234 | 0.95; 1.03 | 5.0 | 199 | 0 | 140 | 418 | 246 |
| edge-c1-1 | 1 | 2781 | 444 | 84.0 | 85.8 | 226 | 0.91; 1.03 | 4.4 | 162 | 0 | 200 | 359 | 656 |
| edge-e1-0 | 1 | 2750 | 441 | 84.0 | 90.1 | 212 | 0.87; 1.04 | 4.9 | 140 | 1 | 151 | 314 | 722 |
| edge-a5-0 | 0 | 2925 | 421 | 85.6 | 91.0 | 235 | 0.92; 1.03 | 4.0 | 144 | 0 | 75 | 429 | 336 |
| edge-b2-0 | 0 | 2773 | 418 | 84.9 | 88.1 | 235 | 0.92; 1.01 | 4.5 | 170 | 0 | 139 | 409 | 555 |
| edge-c5-0 | 0 | 2717 | 418 | 84.6 | 92.5 | 230 | 0.92; 1.02 | 4.9 | 183 | 0 | 120 | 287 | 642 |
| edge-a4-3 | 7 | 1901 | 411 | 78.4 | 82.2 | 238 | 0.90; 1.02 | 3.7 | 140 | 0 | 142 | 532 | 366 |
| edge-a5-2 | 0 | 2573 | 395 | 84.6 | 91.1 | 234 | 0.91; 1.03 | 4.1 | 170 | 0 | 168 | 291 | 504 |
| edge-d1-0 | 6 | 3115 | 395 | 87.3 | 93.5 | 203 | 0.78; 0.94 | 4.1 | 6 | 0 | 347 | 285 | 1351 |
| edge-a1-3 | 1 | 2739 | 382 | 86.1 | 87.9 | 224 | 0.90; 1.01 | 4.4 | 129 | 0 | 108 | 390 | 523 |
| edge-c2-0 | 1 | 2720 | 382 | 86.0 | 93.5 | 230 | 0.90; 1.04 | 4.5 | 154 | 0 | 119 | 429 | 424 |
| edge-e1-2 | 6 | 3052 | 380 | 87.5 | 91.3 | 219 | 0.86; 1.03 | 4.2 | 177 | 0 | 313 | 298 | 1293 |
| edge-h5-1 | 1 | 3412 | 377 | 89.0 | 94.5 | 222 | 0.88; 1.00 | 4.6 | 90 | 0 | 228 | 216 | 987 |
| edge-d5-1 | 1 | 2843 | 374 | 86.8 | 92.5 | 212 | 0.89; 1.01 | 5.1 | 87 | 0 | 179 | 318 | 689 |
| edge-b5-0 | 1 | 3509 | 366 | 89.6 | 90.4 | 211 | 0.86; 1.07 | 4.6 | 160 | 0 | 305 | 218 | 1657 |
| edge-b5-1 | 1 | 3441 | 363 | 89.5 | 89.3 | 219 | 0.88; 1.04 | 4.8 | 134 | 1 | 213 | 267 | 1099 |
| edge-a1-0 | 1 | 2840 | 362 | 87.3 | 88.1 | 219 | 0.89; 1.01 | 4.7 | 190 | 0 | 217 | 219 | 1096 |
| edge-b3-0 | 1 | 3306 | 350 | 89.4 | 91.2 | 210 | 0.86; 1.00 | 4.8 | 117 | 0 | 215 | 239 | 1173 |
| edge-h1-1 | 0 | 2881 | 342 | 88.1 | 89.8 | 224 | 0.88; 1.00 | 3.9 | 64 | 0 | 148 | 340 | 468 |
| edge-e2-3 | 1 | 1993 | 340 | 82.9 | 87.5 | 224 | 0.92; 1.00 | 4.9 | 52 | 0 | 142 | 427 | 406 |
| edge-b3-2 | 1 | 3289 | 339 | 89.7 | 90.8 | 206 | 0.86; 1.02 | 4.8 | 134 | 0 | 190 | 183 | 1343 |
| edge-c1-2 | 1 | 3003 | 336 | 88.8 | 86.4 | 216 | 0.88; 1.06 | 4.3 | 107 | 1 | 212 | 245 | 1092 |
| edge-c4-1 | 10 | 580 | 329 | 43.3 | 87.8 | 287 | 0.59; 0.90 | 2.2 | 3 | 0 | 19 | 512 | 17 |
| edge-h3-2 | 4 | 2480 | 313 | 87.4 | 89.9 | 225 | 0.86; 1.00 | 4.0 | 69 | 11 | 139 | 429 | 427 |
| edge-e3-3 | 0 | 3211 | 304 | 90.5 | 91.4 | 229 | 0.89; 1.02 | 4.1 | 96 | 0 | 139 | 344 | 623 |
| edge-f5-0 | 1 | 3271 | 304 | 90.7 | 94.4 | 208 | 0.85; 0.99 | 5.0 | 92 | 0 | 284 | 275 | 1264 |
| edge-b2-3 | 1 | 3298 | 297 | 91.0 | 88.3 | 225 | 0.89; 1.00 | 4.4 | 66 | 0 | 115 | 331 | 728 |
| edge-h3-1 | 7 | 2029 | 296 | 85.4 | 90.6 | 218 | 0.85; 1.04 | 3.5 | 71 | 16 | 166 | 573 | 478 |
| edge-f5-1 | 0 | 3732 | 292 | 92.2 | 94.1 | 198 | 0.83; 1.04 | 4.9 | 141 | 0 | 475 | 116 | 2386 |
| edge-g5-3 | 0 | 3872 | 289 | 92.5 | 96.7 | 202 | 0.80; 0.97 | 4.8 | 36 | 0 | 692 | 145 | 2298 |
| edge-a2-2 | 13 | 2945 | 288 | 90.2 | 93.5 | 225 | 0.85; 1.19 | 3.1 | 56 | 0 | 169 | 361 | 667 |
| edge-b3-3 | 1 | 3088 | 288 | 90.7 | 90.5 | 206 | 0.85; 1.10 | 4.9 | 76 | 0 | 291 | 206 | 1548 |
| edge-a3-3 | 1 | 2698 | 286 | 89.4 | 89.8 | 226 | 0.90; 1.01 | 4.8 | 84 | 0 | 177 | 310 | 762 |
| edge-b1-2 | 6 | 2958 | 286 | 90.3 | 93.0 | 220 | 0.86; 1.31 | 4.0 | 31 | 0 | 311 | 306 | 1045 |
| edge-f3-2 | 1 | 3311 | 283 | 91.5 | 85.1 | 208 | 0.85; 1.04 | 5.0 | 55 | 0 | 255 | 227 | 1418 |
| edge-a1-1 | 1 | 2920 | 281 | 90.4 | 87.7 | 219 | 0.90; 1.04 | 4.8 | 84 | 1 | 205 | 258 | 1066 |
| edge-f1-0 | 1 | 3113 | 278 | 91.1 | 93.1 | 205 | 0.84; 0.99 | 4.8 | 51 | 0 | 205 | 214 | 834 |
| edge-a3-1 | 1 | 2540 | 276 | 89.1 | 90.9 | 231 | 0.93; 1.02 | 4.9 | 95 | 0 | 173 | 316 | 682 |
| edge-f1-2 | 3 | 2959 | 276 | 90.7 | 93.4 | 213 | 0.84; 0.94 | 4.5 | 41 | 0 | 249 | 222 | 1012 |
| edge-c4-2 | 2 | 583 | 267 | 54.2 | 87.9 | 269 | 0.64; 1.01 | 2.6 | 2 | 0 | 39 | 534 | 29 |
| edge-e4-3 | 3 | 3474 | 260 | 92.5 | 94.9 | 216 | 0.82; 0.99 | 4.0 | 48 | 0 | 263 | 293 | 1361 |
| edge-a3-0 | 2 | 2923 | 255 | 91.3 | 91.6 | 222 | 0.85; 0.98 | 4.3 | 38 | 1 | 217 | 273 | 888 |
| edge-e2-1 | 2 | 2514 | 252 | 90.0 | 86.9 | 222 | 0.88; 0.99 | 4.6 | 28 | 33 | 133 | 322 | 549 |
| edge-h3-3 | 9 | 1507 | 243 | 83.9 | 90.6 | 225 | 0.76; 0.99 | 3.2 | 41 | 8 | 232 | 421 | 361 |
| edge-b4-3 | 0 | 3264 | 237 | 92.7 | 92.4 | 227 | 0.89; 0.97 | 4.4 | 26 | 0 | 156 | 324 | 757 |
| edge-d2-3 | 1 | 3889 | 237 | 93.9 | 96.2 | 204 | 0.81; 0.97 | 4.7 | 25 | 0 | 442 | 136 | 1948 |
| edge-h2-1 | 0 | 3111 | 235 | 92.4 | 93.7 | 211 | 0.87; 1.01 | 4.8 | 65 | 0 | 207 | 198 | 1190 |
| edge-a5-1 | 0 | 2920 | 232 | 92.1 | 90.7 | 222 | 0.88; 1.00 | 4.0 | 51 | 0 | 152 | 299 | 754 |
| edge-e1-1 | 2 | 3397 | 232 | 93.2 | 92.5 | 208 | 0.82; 0.97 | 4.4 | 28 | 0 | 397 | 216 | 1548 |
| edge-a3-2 | 3 | 2855 | 231 | 91.9 | 91.9 | 218 | 0.84; 0.97 | 4.4 | 17 | 0 | 205 | 263 | 1162 |
| edge-g1-0 | 3 | 3352 | 231 | 93.1 | 95.0 | 204 | 0.81; 0.96 | 4.5 | 1 | 0 | 294 | 173 | 1404 |
| edge-d1-3 | 1 | 3011 | 230 | 92.4 | 93.1 | 209 | 0.86; 0.99 | 5.1 | 21 | 0 | 213 | 166 | 1250 |
| edge-g1-2 | 1 | 3018 | 229 | 92.4 | 95.3 | 200 | 0.81; 0.97 | 4.9 | 47 | 0 | 279 | 222 | 1175 |
| edge-d5-0 | 4 | 3135 | 228 | 92.7 | 92.6 | 215 | 0.84; 0.96 | 4.5 | 6 | 0 | 245 | 222 | 1283 |
| edge-c3-1 | 0 | 3281 | 227 | 93.1 | 93.9 | 212 | 0.83; 0.98 | 4.3 | 27 | 0 | 191 | 255 | 1130 |
| edge-f1-3 | 1 | 3260 | 227 | 93.0 | 92.7 | 206 | 0.83; 0.98 | 4.9 | 38 | 0 | 265 | 135 | 1520 |
| edge-b3-1 | 1 | 3341 | 224 | 93.3 | 91.4 | 202 | 0.83; 0.97 | 4.8 | 12 | 1 | 235 | 249 | 1419 |
| edge-c3-2 | 0 | 3253 | 223 | 93.1 | 94.1 | 218 | 0.86; 0.98 | 4.6 | 14 | 0 | 214 | 257 | 1027 |
| edge-h2-3 | 1 | 3368 | 222 | 93.4 | 92.9 | 203 | 0.81; 0.93 | 4.7 | 44 | 1 | 284 | 214 | 1317 |
| edge-f4-2 | 1 | 2886 | 212 | 92.7 | 93.1 | 209 | 0.83; 0.96 | 5.0 | 15 | 0 | 211 | 284 | 1008 |
| edge-h1-0 | 0 | 2901 | 212 | 92.7 | 90.0 | 202 | 0.86; 1.01 | 3.9 | 56 | 0 | 213 | 189 | 876 |
| edge-b1-1 | 1 | 3097 | 210 | 93.2 | 93.0 | 217 | 0.86; 0.98 | 4.6 | 21 | 0 | 156 | 308 | 985 |
| edge-b1-0 | 2 | 3210 | 209 | 93.5 | 93.4 | 224 | 0.86; 0.99 | 4.2 | 7 | 3 | 182 | 234 | 1035 |
| edge-d4-2 | 1 | 3454 | 209 | 93.9 | 94.1 | 202 | 0.83; 0.95 | 5.0 | 28 | 0 | 301 | 141 | 1678 |
| edge-f3-3 | 1 | 3629 | 207 | 94.3 | 83.6 | 197 | 0.80; 0.94 | 4.8 | 50 | 0 | 413 | 64 | 2187 |
| edge-c2-3 | 1 | 3358 | 205 | 93.9 | 93.3 | 211 | 0.83; 0.98 | 4.5 | 35 | 0 | 290 | 216 | 1683 |
| edge-e2-0 | 24 | 729 | 205 | 71.9 | 83.7 | 261 | 0.73; 1.06 | 2.5 | 3 | 1 | 181 | 715 | 292 |
| edge-g2-1 | 1 | 3399 | 203 | 94.0 | 90.8 | 198 | 0.80; 1.00 | 5.0 | 39 | 26 | 309 | 130 | 1840 |
| edge-d4-1 | 1 | 3410 | 201 | 94.1 | 94.5 | 198 | 0.80; 0.92 | 4.7 | 12 | 0 | 368 | 159 | 1702 |
| edge-e5-0 | 4 | 2717 | 197 | 92.7 | 94.8 | 218 | 0.82; 0.93 | 3.7 | 1 | 0 | 186 | 263 | 720 |
| edge-c5-2 | 1 | 3030 | 194 | 93.6 | 93.5 | 215 | 0.85; 0.95 | 4.6 | 6 | 0 | 198 | 252 | 1062 |
| edge-b5-3 | 1 | 3471 | 192 | 94.5 | 89.2 | 211 | 0.87; 0.98 | 4.7 | 34 | 0 | 278 | 162 | 1643 |
| edge-c3-3 | 0 | 3328 | 189 | 94.3 | 93.3 | 217 | 0.86; 0.99 | 4.5 | 8 | 0 | 190 | 328 | 1005 |
| edge-c5-1 | 0 | 3045 | 189 | 93.8 | 93.0 | 213 | 0.85; 1.01 | 4.6 | 22 | 0 | 191 | 341 | 999 |
| edge-f5-3 | 3 | 3532 | 188 | 94.7 | 94.1 | 206 | 0.81; 0.98 | 4.5 | 26 | 0 | 382 | 108 | 1975 |
| edge-d3-0 | 1 | 3833 | 187 | 95.1 | 96.6 | 190 | 0.78; 0.92 | 4.9 | 5 | 0 | 357 | 190 | 1737 |
| edge-h3-0 | 2 | 3119 | 186 | 94.0 | 91.5 | 213 | 0.85; 0.99 | 4.4 | 22 | 14 | 196 | 209 | 1268 |
| edge-d4-0 | 1 | 3430 | 185 | 94.6 | 95.0 | 193 | 0.80; 1.03 | 4.8 | 19 | 0 | 268 | 222 | 1391 |
| edge-h2-0 | 1 | 3200 | 185 | 94.2 | 95.1 | 207 | 0.80; 0.94 | 4.3 | 12 | 0 | 273 | 221 | 1368 |
| edge-e3-2 | 0 | 3164 | 184 | 94.2 | 91.1 | 222 | 0.88; 1.06 | 4.2 | 42 | 0 | 187 | 243 | 945 |
| edge-c2-2 | 1 | 3311 | 183 | 94.5 | 92.6 | 215 | 0.82; 0.99 | 4.1 | 1 | 1 | 239 | 217 | 1244 |
| edge-e4-1 | 1 | 3512 | 180 | 94.9 | 95.6 | 203 | 0.81; 0.94 | 4.8 | 13 | 0 | 331 | 129 | 1930 |
| edge-g2-3 | 1 | 3539 | 179 | 94.9 | 90.1 | 192 | 0.79; 0.91 | 4.8 | 15 | 30 | 270 | 144 | 1686 |
| edge-h2-2 | 1 | 2755 | 179 | 93.5 | 94.7 | 214 | 0.84; 0.99 | 4.7 | 18 | 0 | 152 | 291 | 804 |
| edge-h4-3 | 0 | 2801 | 177 | 93.7 | 91.8 | 207 | 0.84; 0.99 | 4.8 | 22 | 0 | 135 | 286 | 780 |
| edge-e1-3 | 1 | 3040 | 175 | 94.2 | 91.8 | 204 | 0.84; 1.00 | 4.8 | 15 | 0 | 173 | 263 | 1077 |
| edge-b4-0 | 0 | 3469 | 174 | 95.0 | 92.6 | 220 | 0.86; 0.98 | 4.3 | 20 | 0 | 196 | 242 | 1110 |
| edge-e5-3 | 1 | 3171 | 173 | 94.5 | 95.5 | 214 | 0.84; 0.94 | 4.5 | 2 | 0 | 273 | 202 | 1349 |
| edge-g2-2 | 1 | 3605 | 173 | 95.2 | 90.0 | 189 | 0.78; 0.93 | 4.9 | 16 | 12 | 312 | 132 | 1794 |
| edge-g3-3 | 1 | 3609 | 169 | 95.3 | 95.6 | 188 | 0.78; 0.90 | 4.7 | 0 | 0 | 567 | 159 | 2035 |
| edge-g5-0 | 1 | 3930 | 169 | 95.7 | 95.7 | 197 | 0.79; 0.97 | 4.9 | 0 | 0 | 604 | 121 | 2339 |
| edge-g5-2 | 1 | 3636 | 168 | 95.4 | 96.7 | 209 | 0.82; 0.91 | 4.9 | 1 | 0 | 333 | 191 | 1706 |
| edge-f5-2 | 3 | 3673 | 163 | 95.6 | 92.1 | 202 | 0.79; 0.92 | 4.4 | 0 | 0 | 369 | 127 | 2063 |
| edge-e5-1 | 0 | 3419 | 162 | 95.3 | 95.4 | 207 | 0.80; 0.92 | 4.5 | 0 | 0 | 364 | 131 | 1618 |
| edge-h4-0 | 2 | 3232 | 159 | 95.1 | 91.9 | 212 | 0.83; 0.93 | 4.5 | 0 | 9 | 312 | 218 | 1532 |
| edge-c3-0 | 1 | 3128 | 157 | 95.0 | 94.8 | 213 | 0.83; 0.96 | 4.2 | 4 | 0 | 271 | 231 | 1528 |
| edge-f4-0 | 1 | 3500 | 157 | 95.5 | 93.6 | 201 | 0.80; 0.96 | 4.7 | 0 | 0 | 314 | 138 | 1804 |
| edge-g3-0 | 6 | 2729 | 157 | 94.2 | 95.7 | 217 | 0.83; 0.97 | 4.0 | 0 | 1 | 158 | 223 | 913 |
| edge-e4-2 | 1 | 3424 | 156 | 95.4 | 95.2 | 207 | 0.82; 0.95 | 4.7 | 12 | 0 | 349 | 139 | 2007 |
| edge-g4-3 | 1 | 3737 | 153 | 95.9 | 96.0 | 201 | 0.82; 0.91 | 4.9 | 8 | 0 | 173 | 256 | 1201 |
| edge-c2-1 | 0 | 3464 | 148 | 95.7 | 93.9 | 202 | 0.79; 0.92 | 4.4 | 0 | 0 | 393 | 110 | 2064 |
| edge-h4-1 | 1 | 3424 | 148 | 95.7 | 90.7 | 200 | 0.80; 1.01 | 4.5 | 10 | 15 | 338 | 152 | 1888 |
| edge-g5-1 | 0 | 4019 | 147 | 96.3 | 95.0 | 193 | 0.75; 0.94 | 4.5 | 6 | 4 | 603 | 88 | 2440 |
| edge-d1-1 | 1 | 3149 | 141 | 95.5 | 94.2 | 199 | 0.81; 0.92 | 4.9 | 14 | 6 | 280 | 166 | 1562 |
| edge-a2-0 | 2 | 3388 | 140 | 95.9 | 94.8 | 215 | 0.83; 0.95 | 4.0 | 0 | 1 | 186 | 231 | 1121 |
| edge-g3-2 | 1 | 3395 | 140 | 95.9 | 96.4 | 193 | 0.78; 0.91 | 4.8 | 1 | 48 | 336 | 144 | 1744 |
| edge-b4-1 | 1 | 3525 | 138 | 96.1 | 92.7 | 211 | 0.85; 0.95 | 4.3 | 13 | 0 | 276 | 151 | 1423 |
| edge-f1-1 | 1 | 3038 | 136 | 95.5 | 93.9 | 201 | 0.80; 0.94 | 4.9 | 0 | 0 | 245 | 187 | 1332 |
| edge-d4-3 | 1 | 3436 | 134 | 96.1 | 94.8 | 186 | 0.76; 0.97 | 4.8 | 0 | 1 | 395 | 98 | 2055 |
| edge-g4-2 | 1 | 3467 | 134 | 96.1 | 96.3 | 202 | 0.82; 0.95 | 4.8 | 0 | 0 | 327 | 171 | 1996 |
| edge-d2-1 | 1 | 4471 | 132 | 97.0 | 96.2 | 192 | 0.77; 0.98 | 4.7 | 7 | 0 | 642 | 112 | 2884 |
| edge-d5-2 | 0 | 3140 | 132 | 95.8 | 94.2 | 194 | 0.81; 0.98 | 4.9 | 9 | 2 | 214 | 200 | 1310 |
| edge-d2-0 | 1 | 4121 | 129 | 96.9 | 95.6 | 192 | 0.77; 0.95 | 4.8 | 0 | 1 | 634 | 62 | 2627 |
| edge-e5-2 | 1 | 2990 | 129 | 95.7 | 95.6 | 210 | 0.82; 0.98 | 4.5 | 0 | 1 | 191 | 236 | 943 |
| cloud-h-3 | 0 | 1969 | 128 | 93.5 | - | 220 | 0.79; 0.96 | 4.8 | 3 | 1 | 205 | 136 | 433 |
| edge-d2-2 | 1 | 3823 | 123 | 96.8 | 96.2 | 196 | 0.78; 0.88 | 4.9 | 0 | 1 | 415 | 115 | 2225 |
| cloud-h-0 | 0 | 2619 | 122 | 95.3 | - | 205 | 0.65; 0.82 | 3.9 | 1 | 0 | 366 | 175 | 1175 |
| edge-g1-3 | 1 | 3350 | 121 | 96.4 | 95.6 | 183 | 0.74; 0.94 | 4.8 | 0 | 0 | 260 | 184 | 1332 |
| edge-g4-1 | 0 | 3815 | 120 | 96.9 | 96.9 | 187 | 0.77; 0.95 | 4.6 | 0 | 0 | 464 | 95 | 2248 |
| edge-a2-3 | 0 | 3593 | 118 | 96.7 | 95.0 | 205 | 0.81; 0.93 | 4.4 | 0 | 0 | 359 | 83 | 1985 |
| edge-d1-2 | 0 | 3001 | 117 | 96.1 | 94.3 | 199 | 0.81; 0.97 | 4.9 | 0 | 5 | 197 | 244 | 1050 |
| edge-g1-1 | 1 | 3164 | 115 | 96.4 | 95.3 | 191 | 0.78; 0.89 | 5.0 | 0 | 1 | 271 | 138 | 1694 |
| cloud-e-2 | 1 | 2269 | 115 | 94.9 | - | 220 | 0.80; 0.99 | 4.6 | 5 | 0 | 261 | 206 | 914 |
| edge-c5-3 | 0 | 3251 | 113 | 96.5 | 92.9 | 204 | 0.85; 0.99 | 4.4 | 0 | 0 | 282 | 168 | 1758 |
| edge-f4-3 | 1 | 3404 | 113 | 96.7 | 93.5 | 197 | 0.81; 0.95 | 4.7 | 6 | 0 | 329 | 119 | 1911 |
| edge-g3-1 | 0 | 2821 | 112 | 96.0 | 96.3 | 191 | 0.79; 0.92 | 4.8 | 3 | 17 | 221 | 262 | 862 |
| edge-h5-2 | 0 | 3645 | 111 | 97.0 | 95.5 | 203 | 0.78; 0.88 | 4.5 | 1 | 0 | 396 | 122 | 2069 |
| edge-d5-3 | 1 | 3456 | 107 | 96.9 | 94.1 | 203 | 0.81; 0.91 | 4.9 | 0 | 1 | 294 | 114 | 1840 |
| edge-g4-0 | 1 | 3943 | 107 | 97.3 | 96.3 | 199 | 0.78; 0.90 | 4.8 | 0 | 1 | 369 | 104 | 2162 |
| edge-b1-3 | 1 | 3286 | 104 | 96.8 | 93.7 | 206 | 0.84; 0.93 | 4.6 | 6 | 16 | 273 | 171 | 1764 |
| cloud-h-2 | 0 | 2163 | 103 | 95.2 | - | 213 | 0.72; 0.91 | 4.3 | 0 | 0 | 290 | 195 | 714 |
| edge-e4-0 | 0 | 3824 | 101 | 97.4 | 95.8 | 190 | 0.76; 0.88 | 4.6 | 0 | 0 | 446 | 83 | 2295 |
| edge-d3-3 | 1 | 3861 | 99 | 97.4 | 97.8 | 180 | 0.73; 0.87 | 4.9 | 0 | 0 | 420 | 57 | 2352 |
| cloud-h-1 | 0 | 2512 | 99 | 96.1 | - | 210 | 0.72; 0.89 | 4.1 | 0 | 0 | 305 | 158 | 961 |
| cloud-e-0 | 0 | 1855 | 97 | 94.8 | - | 213 | 0.76; 0.91 | 4.4 | 0 | 0 | 224 | 181 | 445 |
| edge-h5-3 | 0 | 3962 | 93 | 97.7 | 95.8 | 190 | 0.73; 0.81 | 4.3 | 0 | 0 | 484 | 48 | 2559 |
| cloud-a-1 | 0 | 2724 | 93 | 96.6 | - | 216 | 0.75; 0.93 | 4.3 | 1 | 1 | 192 | 141 | 1020 |
| edge-a2-1 | 0 | 3657 | 91 | 97.5 | 95.1 | 206 | 0.83; 0.96 | 4.3 | 0 | 0 | 349 | 115 | 2016 |
| cloud-a-0 | 0 | 2705 | 86 | 96.8 | - | 215 | 0.73; 0.89 | 4.2 | 1 | 0 | 264 | 147 | 1108 |
| cloud-e-1 | 4 | 1576 | 86 | 94.5 | - | 212 | 0.72; 0.93 | 3.9 | 0 | 0 | 168 | 230 | 382 |
| cloud-e-3 | 0 | 1725 | 86 | 95.0 | - | 215 | 0.78; 0.93 | 4.6 | 3 | 0 | 146 | 185 | 317 |
| cloud-a-3 | 0 | 2749 | 83 | 97.0 | - | 216 | 0.76; 0.94 | 4.3 | 0 | 0 | 238 | 138 | 1190 |
| edge-h5-0 | 0 | 4219 | 81 | 98.1 | 95.8 | 190 | 0.76; 0.85 | 4.3 | 0 | 0 | 542 | 26 | 2902 |
| cloud-a-2 | 0 | 2660 | 80 | 97.0 | - | 215 | 0.77; 0.93 | 4.2 | 0 | 0 | 247 | 156 | 1152 |
| edge-d3-1 | 1 | 3640 | 75 | 97.9 | 97.6 | 179 | 0.72; 0.84 | 4.9 | 0 | 0 | 339 | 78 | 2099 |
| edge-d3-2 | 1 | 4102 | 74 | 98.2 | 98.0 | 177 | 0.71; 0.84 | 4.8 | 0 | 1 | 486 | 65 | 2625 |
