# A file was refused with a fifth of the memory still free

**How it showed.** Under `--memory 140MiB`, writes to a file failed with `ENOSPC` at 123 MiB. A program that does not check its writes then succeeds with a short file, and one line on standard error.

**Found by.** A later independent audit.

**Cause.** A file's memory grew by a quarter at a time, and all of that step had to fit the cap and the quota.

**Fix.** A step is now at most 1 MiB, or a 64th of a larger file. PROGRAMS.md says so.

**Test.** `tests/cases/programs/file-fills-its-memory.py`.

**Cost.** A file of 100 GiB has about 560 blocks instead of 75, and each read or write walks them. A thread asks for other amounts than before, so the meaning of its record and log has changed.
