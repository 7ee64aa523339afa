# Spill files refilled a small disk, and turns failed every half minute

**Found.** A tester suspected it by reading. With 96 MiB disks and `kv_disk_mib = 512`, 35 of 10,747 turns then got 503, in
four bursts within 130 s. The tester and the fix's author are models, so this is model-labelled.

**Cause.** Spill files gave way only once the log had no space, up to 2 s late, and their limit returned after 30 s.

**Fix.** The limit follows the disk's free space, and leaves 256 MiB or a tenth of the disk.

**Cost.** One `statvfs` every 2 s, and that much less cache on a disk that is too small.

**Test.** `tests/kv_cache/test_spill_faults.py::test_spill_files_leave_a_tenth_of_a_small_disk_free`.
