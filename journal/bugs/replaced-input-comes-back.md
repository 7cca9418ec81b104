# An input came back after the file that replaced it was removed

**How it showed.** A program wrote its restart file anew over an input, and later removed or renamed it. Opening that name then gave the stale input.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Any name that the thread did not have fell back to the inputs.

**Fix.** The thread's record lists the inputs that it has replaced, and they stay hidden.

**Test.** `tests/cases/programs/input-comes-back.py`.

**Cost.** The thread's record changed, so its version was raised.
