# A rollback and a stop erased a finished rank's files

**How it showed.** In a job that recovers as a whole, one rank had exited and `fetch` got its file. Another rank's node crashed, and the job was
cancelled during the replay. `fetch` then found nothing, and exited 0.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Nothing durable said that the rank had delivered. The rollback revived it, and the stop voided its files in favour of those of the older cut.

**Fix.** `Op::Finish` now records the thread's files as `Delivered`, and a stop neither voids nor waits for such files. A spawned thread with
files sends `Finish` too, since a crash can revive it until its exit is saved. `cancel --force` no longer counts these threads as undelivered.

**Tests.** `tests/cases/programs/finished-rank-loses-its-files.py` and `the_files_of_a_finished_rank_stay_delivered_when_a_crash_revives_it`.

**Cost.** One more write to the catalog for each thread that exits with files. `Op::Finish` changed its meaning.
