# The leader's own clock judged inputs and dated accounts

**How it showed.** With the leader's clock five minutes out, a late listing failed an untouched input, or read a changed one. After a clock that had been a year ahead, `usage --since` counted old jobs.

**Found by.** An independent tester of every promise.

**Cause.** Both took the time from the leader's machine.

**Fix.** They take the time on which the nodes' machines last agreed. A leader that has never heard them agree still has only its own.

**Test.** `tests/cases/continuity/leaders-clock-judges-an-input.py`, `tests/cases/continuity/leaders-clock-spoils-usage.py`.

**Cost.** None.
