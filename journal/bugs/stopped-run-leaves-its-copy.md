# A stopped `run` left the copy of its standard input

**How it showed.** After SIGTERM, the copy stayed in `TMPDIR`.

**Found by.** An independent tester of the clients.

**Cause.** Signals must end `run` at once until it submits, so nothing removed the file.

**Fix.** The copy has no name, and is uploaded through a link into `/proc`. A handler was rejected: `run` could submit half an input before that had acted.

**Test.** `tests/cases/clients/stopped-run-leaves-its-copy.py`. It now waits until the pipe is empty, since it cannot see the copy.

**Cost.** A signal during the upload still leaves a folder with one link.
