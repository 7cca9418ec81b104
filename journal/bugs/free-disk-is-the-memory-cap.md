# The free disk was the memory cap

**How it showed.** A program that checked for room refused to start.

**Found by.** An independent tester of ordinary programs.

**Cause.** `statfs` still showed memory, though files had come to lie on disks.

**Fix.** A job records its tenant's free storage when it is admitted. `statfs` shows that, less the thread's files, and the names that are left.

**Test.** `tests/cases/programs/free-disk-is-the-memory-cap.py`.

**Cost.** A field in the catalog. The figure does not follow other threads' files, or the nodes' disks.
