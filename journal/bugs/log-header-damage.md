# One flipped header bit disabled a node, or filled its disk

**Found.** Testers of the log flipped bits of the header. A wrong write version left the node `disk
failed` for good, and a wrong count of free pages made it allocate 2 TiB. The finder and the fix's
author are models, so this account is model-labelled.

**Cause.** SQLite accepts both values, and the reserve trusted the count.

**Fix.** The header's constant fields are checked on opening and in each scan, and the count before
each allocation. A mismatch is damage. Only listed SQLite errors count as corruption.

**Check.** A one-off run flipped each of 6,888 bits of the header and the schema. Every store ended
complete and writable, without an allocation of over 8 MiB.

**Cost.** None measured.

**Test.**
`tests/turn_log/test_salvage.py::test_flipped_header_bit_is_salvaged_without_a_large_allocation`.
