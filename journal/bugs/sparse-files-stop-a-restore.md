# Sparse files stopped a restore

**Found by.** An independent test.

**How it showed.** A thread of 26 MiB that had mapped the first pages of 2,000 sparse files never ran again once it was suspended. Its node killed each worker for taking memory unasked.

**Cause.** Addresses are kept, at no charge, for the rest of a mapped file. When a thread lands before its pages, `Space::expect` took all that was neither free nor mapped for files' contents, and put the page of zeros there. The page tables took 1/512 of the files' lengths.

**Fix.** Kept addresses are treated as free ones are: they get the page of zeros only if they are touched. With 500 files of 128 MiB, a restored worker has 2 MiB of tables, where it had 125. The record is unchanged, and it costs nothing.

**Test.** `tests/cases/moves/sparse-files-stop-a-restore.py`. The first guess at why it sometimes missed was the node's sampling, but reading the tables' size still missed in two runs of six.
Only a restore from the node's own disk lands before its pages. On a single machine it showed in six of six.
