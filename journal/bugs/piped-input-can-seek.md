# Piped input could seek, and two more calls answered otherwise than on Linux

**How it showed.** What was piped into `run` looked like a regular file to `fstat`, `lseek`, `pread` and `mmap`, and `pwrite` wrote to standard output. `F_GETFD` never showed `FD_CLOEXEC`.
The CPU clock of a pthread that had been joined gave the whole thread's time, where Linux gives `EINVAL`.

**Found by.** An independent tester.

**Cause.** The copy of a pipe is an input like any other, and only `open` knew better. The flag was not kept, since nothing is ever executed. An unknown pthread was taken for the only one.

**Fix.** Those calls ask whether their file is a pipe (`Thread::is_pipe`). Each descriptor keeps the flag, and an unknown pthread has no clock.

**Test.** `tests/cases/programs/piped-input-can-seek.py`, which compares with a native run.

**Cost.** The record changed. A program that rewinds piped input now fails, as it does on Linux. `< FILE` and `--stdin FILE` can still seek. Nothing was measured.
