# A strided MPI type took more memory than its data

**How it showed.** A vector of nine million floats, which describes 34 MiB, needed 256 MiB, and its job failed under a cap.

**Found by.** An independent tester of the core.

**Cause.** A type listed every run of bytes.

**Fix.** Runs of one length at one stride share an entry.

**Test.** `tests/cases/core/strided-type-takes-more-memory-than-its-data.py`.

**Cost.** An entry takes 24 bytes in place of 16. A repeated struct with runs of several lengths still has one for each run.
