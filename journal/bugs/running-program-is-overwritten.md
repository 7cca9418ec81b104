# A running program could be overwritten

**How it showed.** Opening or cutting the file of a running program succeeded, as did executing a file that was open for writing. Linux gives `ETXTBSY`.

**Found by.** Reading the worker's code.

**Cause.** Nothing recorded which file a process runs.

**Fix.** Each process's command names its file, and forks inherit that.

**Test.** `tests/cases/programs/running-program-is-overwritten.py`.

**Cost.** The record grew.
