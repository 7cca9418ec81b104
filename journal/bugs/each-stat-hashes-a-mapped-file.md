# Each `stat` hashed a mapped file

**How it showed.** `fstat` of a file with a writable mapping of 128 MiB took 25 ms, against 5 µs before.

**Found by.** An independent tester of the fixes.

**Cause.** [Dating stores](mapped-store-leaves-the-files-time.md) compared the whole mapping with a fingerprint.

**Fix.** Only mappings of up to 1 MiB are compared. A larger one dates its file when it is made, synced and removed.

**Test.** `tests/cases/programs/each-stat-hashes-a-mapped-file.py`.

**Cost.** A large writable mapping dates its file even with no store. Later stores wait for `msync` or `munmap`, as POSIX allows.
