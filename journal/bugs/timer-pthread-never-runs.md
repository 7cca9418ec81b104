# A pthread that works until another sets a flag never ends

This bug is open.

**How it shows.** One pthread sleeps for a second and sets a flag. Another computes, and writes a file after each step, until the flag is set. Natively that takes a second, and on Tidewater it never ends.

**Cause.** The worker keeps its turn, since it never waits, reads the clock or polls. A turn can end only where a replay would end it too.

**What was considered.** Ending a turn after so many calls of any kind would mend this program, but would hang one that [prints under a spin lock of its own](polling-pthread-keeps-its-turn.md), unless the
pthread that then spins gives way. A loop with no call at all needs a count of instructions that is the same on every machine. Neither was tried.

**Test.** `tests/cases/programs/timer-pthread-never-runs.py` is expected to fail.
