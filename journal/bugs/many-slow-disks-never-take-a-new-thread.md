# Many slow disks never take a new thread's log

**How it showed.** With eight nodes whose syncs took 4 s, a job that prints the time had not ended after 150 s. With three to five it ended. 0.3.0 fails too.

**Found by.** An independent test.

**Cause.** By reading, a late holder gets longer only if no prompt one is left, and `has_prompt_holders` counts nodes that were never tried. `best_holders` shuns a late one for only 10 s, so the same few are tried in turn, each for 3 s.

**Fix.** None yet, and none was tried.

**Test.** `tests/cases/record/many-slow-disks-never-take-a-new-thread.py`, which is expected to fail.
