# A record's write raised `ValueError` during a data loss

**Found** once in testing: a keyed turn overlapped `--accept-data-loss`. Models found it and wrote this.

**Cause,** by reading. `propose_entry` retried its slot after the recovery had emptied the view, so the index was out of range.

**Fix.** It raises `unavailable` instead. Claims and all other index records share that function.

**Cost.** None.

**Test.** `tests/api/openai/test_contended_append.py` injects the loss. It was not repeated on real processes.
