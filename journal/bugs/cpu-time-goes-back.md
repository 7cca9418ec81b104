# The CPU time of `times` went back after a restore

**How it showed.** It fell from 402 to 168 ticks when a replay ended.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** `times` did not keep the answer that it read from the log, as the other clocks do.

**Fix.** It keeps both the CPU time and the time of day.

**Test.** `tests/cases/programs/cpu-time-goes-back.py`.

**Cost.** None.
