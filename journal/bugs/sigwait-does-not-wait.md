# `sigwait` returned at once

**How it showed.** A pthread waited in `sigwait` for a request to stop. It returned at once, and the job succeeded after one step of a hundred.

**Found by.** A later independent audit.

**Cause.** The call failed with `ENOSYS`, which such programs do not check. `sigsuspend` did too, and a signal that the program had blocked and sent itself ended it.

**Fix.** Both calls wait. Each fibre has its own mask, and a signal that is blocked is kept until it is waited for or unblocked. Handlers still never run.

**Test.** `tests/cases/promises/sigwait-does-not-wait.py`, and `tests/cases/programs/pthread-corners.py`.

**Cost.** The record changed.

**Afterwards.** `sigsuspend` ignored its mask, and so hung where a kept signal should have ended the thread. Real-time signals were not counted, and a kept signal outlived
`SIG_IGN`. `tests/cases/programs/pthread-corners.py` checks all three. The thread's record changed.
