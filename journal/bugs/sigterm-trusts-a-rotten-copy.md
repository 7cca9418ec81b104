# SIGTERM let the last sound copy go

**How it showed.** One node stayed, and its copy of a large file had a rotten byte. The other holder got SIGTERM and exited at once, as drained.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only `drain` and `forget` had the remaining copy read back.

**Fix.** The leader does that for a stopping node too, and calls it drained only then.

**Test.** `tests/cases/operator/sigterm-trusts-a-rotten-copy.py`.

**Cost.** If only one other node stays, a stop takes as long as that one needs to read its large files, up to `--drain-timeout`.
