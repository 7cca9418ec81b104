# A mapped sparse result passed the limit on storage

**How it showed.** A job mapped a sparse result of 100 MiB and stored 1 MiB, under a limit of 20 MiB. It failed as it delivered, and lost its results. A `write` into the mapped part was never refused.

**Found by.** An independent tester of stores.

**Cause.** A mapping turns a large file's holes into memory, which was delivered as zeros and counted as written.

**Fix.** In such a file, each MiB of zeros is delivered as a hole and is not counted. A `write` into one is checked as growth.

**Test.** `tests/cases/files/mapped-holes-count-as-storage.py`.

**Cost.** Under a limit, such a file is searched for zeros whenever the results are counted. The record grew.

**What is left.** Stores make no call, so they are not refused (`mapped-stores-pass-the-limit.py`). Refusing the `mmap` was not built, since it would fail programs whose files stay sparse.
