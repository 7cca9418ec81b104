# A crash made a pthread repeat all its short sleeps

**How it showed.** A pthread that had slept 35 times for a second slept it all again after a crash, although less than 10 s is promised.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Only the sleeps of a program without pthreads were added up, so the log with the clock's readings was never sent to its holders.

**Fix.** Every sleep is added up where it begins, and the log is sent after each 10 s.

**Test.** `tests/cases/programs/pthread-sleeps-again.py`.

**Cost.** One more write on two machines for each 10 s of sleep. The thread's record changed, so its version was raised.
