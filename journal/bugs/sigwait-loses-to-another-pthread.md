# `sigtimedwait` lost its signal to another pthread

**How it showed.** A wait for SIGCHLD timed out beside an idle pthread that had not blocked it.

**Found by.** An independent tester of ordinary programs.

**Cause.** Only fibres that did not block a signal could be chosen for it.

**Fix.** One that waits for it can be too.

**Test.** `tests/cases/programs/sigwait-loses-to-another-pthread.py`.

**Cost.** None.
