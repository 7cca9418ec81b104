# A store through a mapping left the file's time

**How it showed.** `make` kept a stale result after `numpy.memmap` had changed its source.

**Found by.** An independent tester of ordinary programs.

**Cause.** Only calls dated a file.

**Fix.** What is mapped for writing is hashed, and hashed again when the file's times are read or set and when it is unmapped. A difference dates the file.

**Test.** `tests/cases/programs/mapped-store-leaves-the-files-time.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** Each of those calls reads the pages in use of such a mapping. The time is that of the call, and not of the store.

**Not done.** Dating the file at each `mmap`, `msync` and `munmap` would be free. But it misses a mapping that stays, dates a file that was only read, and undoes a time that was set after the stores.
