# One full disk hung a reader

**How it showed.** The job waited for as long as its node's disk was full.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Every range has to pass through the cache's file.

**Fix.** A cache reserves one slot when it is made. If the disk has no room even then, that slot is in memory.

**Test.** `tests/cases/clients/one-full-disk-hangs-a-reader.py` and `tests/cases/connectors/reader-starts-on-a-full-disk.py`.

**Cost.** Up to 4 MiB of disk for each job, or of memory that is not counted. Reading through one slot is slow.
