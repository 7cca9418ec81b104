# Locking a robust mutex whose owner had ended hung

**How it showed.** The next pthread waited for ever, where Linux gives `EOWNERDEAD`.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** `set_robust_list` succeeded and did nothing.

**Fix.** Each fibre keeps its list, which is walked when it ends.

**Test.** `tests/cases/programs/robust-mutex.py`.

**Cost.** The thread's record changed, so its version was raised.
