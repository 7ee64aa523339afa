# A large append waited behind the transfers of reads

**Found by** a model that read the code. The fix is a model's too, and the labels are model-labelled.

**How it showed.** On 4 Mbit/s links, with 450 readers of 16 KiB dialogues, a turn of over 16 KiB took 4.8 s (median) and up to
9.3 s. In one process, an append behind blocked reads got 503.

**Cause.** Appends and reads shared a peer's 32 transfer slots, although they load opposite directions of the link.

**Fix.** Each direction has 32 slots. The turn takes 0.1 s.

**Cost.** Up to 64 transfers per peer instead of 32.

**Test.** `tests/turn_log/test_open_limits.py::test_large_append_does_not_wait_for_the_transfers_of_reads`.
