# 0.3.0's fetch dropped results in silence

**How it showed.** It left out a renamed input and a file outside the working folder, with status 0. With `--overwrite` it also replaced a log by the part that a job had appended.

**Found by.** An independent test.

**Cause.** Without `changes=true` the `files` route left out what an older client would misread, and listed the end of a file as if it were all.

**Fix.** A request that does not name `changes` is refused if the job has such a change. This release's client says `changes=false` where it wants only the files. The first test of the append did not show it: a file that the script names goes with the job, and comes back whole.

**Test.** `tests/cases/upgrade/older-fetch-drops-results-in-silence.py`.

**Cost.** An older client gets none of such a job's files, even if the change is only to a mode or a cache.
