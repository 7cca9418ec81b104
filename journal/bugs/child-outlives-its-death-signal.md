# A child outlived its death signal

**How it showed.** A child that had asked to die with its parent ran on, so the job never ended.

**Found by.** An independent tester of ordinary programs.

**Cause.** `prctl` refused nearly every request in silence.

**Fix.** Death signals and OS threads' names work. Other requests get a notice, except those that libraries try and do without.

**Test.** `tests/cases/programs/child-outlives-its-death-signal.py`.

**Cost.** None. The signal comes when the parent's process ends, where Linux sends it when the OS thread that forked does.
