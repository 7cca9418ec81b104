# A hung disk cost its node the lease

**How it showed.** Calls on a node's folder hung, and the node was given a job. It was shown as down within seconds, so its running threads went back to their checkpoints.

**Found by.** The author of [an earlier fix](hung-disk-stops-its-node.md), by reading. It was later shown on real processes.

**Cause.** The main thread still looked for cached programs, made the cache of remote inputs, and removed files. It also waited for a lock that a sweep held while it removed them.

**Fix.** All of those run on other threads, and a sweep holds only the locks of the files that it removes. A file that vanishes under a job is left for its worker to report.

**Test.** `tests/cases/state/hung-disk-costs-its-node-the-lease.py`.

**Cost.** A job's start passes through one more thread for each file.
