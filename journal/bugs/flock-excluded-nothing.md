# `flock` excluded nothing

**How it showed.** Four pthreads added to a counter in a file under `flock`, and three quarters of the updates were lost.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The call always succeeded at once. That is right for `F_SETLK`, which belongs to the process, but an `flock` belongs to an open file.

**Fix.** Each open file keeps its lock. A fibre that meets a conflict waits until some lock is given up, and then makes its call again.

**Test.** `tests/cases/programs/flock-excludes-nothing.py`.

**Cost.** The thread's record changed, so its version was raised.
