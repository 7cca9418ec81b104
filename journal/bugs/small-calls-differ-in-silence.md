# Small calls differed in silence

**How it showed.** `copy_file_range` within a file, a `ppoll` of no time, children's usage and a static program's `pthread_getattr_np` got other answers than Linux's.

**Found by.** An independent tester of ordinary programs.

**Cause.** Each had been left out, and nothing compared answers with Linux.

**Fix.** Each is answered. A static program has `/proc/self/maps`, except for the one try that Rust's runtime makes as it starts.

**Test.** `tests/cases/programs/small-calls-differ-in-silence.py` and `silent-refusals.py`.

**Cost.** An entry in the log for each child that is waited for. A child's `munmap` adds up its mappings.
