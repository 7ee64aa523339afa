# A node's former data directory stays established (open)

**Found by** a model that attacked the fix for [two replaced nodes](bug-two-replaced-nodes.md). The analysis is a
model's too.

**How it showed.** A had moved to a second machine. Later A and B were cut off, and were replaced: A on its first
machine, and B on an empty disk. Nothing waited, and both sides saved a different turn 1 in five dialogues.

**Cause.** A directory counts as established if its replica ever caught up there. The lock proves something only about
the last such directory.

**Considered, not built.** A directory could count as new once a peer knows a higher generation. But a waiting
replacement raises that fence too, so the return to the last directory would wait. And B can count A before A has asked
the third replica. A fix needs peers to store each voter's directory, and to check it before they count a sync.

Delete `data/` on a replaced machine once its successor has caught up.

**Expected to fail:**
`tests/turn_log/test_open_bugs.py::test_former_directory_and_an_empty_one_do_not_catch_up_from_each_other`.
