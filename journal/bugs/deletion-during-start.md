# A starting node kept a deleted cache

**Found by** a tester of the core, a model. The fix is a model's too, and the labels are model-labelled.

**How it showed.** A node on an empty, slow disk did not listen for 58 to 90 s. It accepted a standby copy meanwhile, and still
had it 35 s after the DELETE.

**Cause.** The pass that fetched the shard map also copied every shard, outside the start's timeout. And a node watched
deletions only once its log had started.

**Fix.** The 10 s timeout covers that pass. Watches run as soon as the node is connected, on a peer's shard map while its own
log opens.

**Cost.** A node that has had no map for 5 s requests it from four peers every 5 s.

**Test.** `tests/cluster/test_deletion_during_start.py`, and
`tests/turn_log/test_stalled_start.py::test_start_on_an_empty_disk_does_not_wait_for_the_whole_catch_up`.
