# A file that was cut short crashed its worker, and that counted against the job

**How it showed.** A node's copy of a program was cut short between two jobs. The second job's worker could not start, and the node logged a crash.

**Found by.** The suite, once every case failed on a worker's crash.

**Cause.** A worker blamed the disk only for a block with a wrong checksum, and not even for that in a pack's index or a manifest. A wrong length, a missing file and a page that the disk would not give were all taken for the job's doing.

**Fix.** The checksums carry the file's length, and all of those end the worker as damage does. The node also counts a copy that has vanished, or cannot be read, as damage that it has found.

**Test.** `tests/cases/control/files-rot-between-jobs.py`, and `file-is-cut-short-under-a-job.py` beside it.

**Cost.** None.
