# The starts of many files stayed in memory

**How it showed.** Under `--memory 64MiB`, the 571st file of 256 KiB got `ENOSPC` on empty disks.

**Found by.** An independent tester of the queue.

**Cause.** The first 64 KiB of every file lay in memory, whatever the total.

**Fix.** Once files take a quarter of the thread's memory and 4 MiB more, a file goes to chunks after its first page.

**Test.** `tests/cases/files/many-files-stay-in-memory.py`.

**Cost.** Past that point small files are written to disks too.
