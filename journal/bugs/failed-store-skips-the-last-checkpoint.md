# A job whose store failed took no last checkpoint

**How it showed.** An input changed in its store, which failed the job. Its node restarted during the delivery, and a file that it had written before was lost.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** The job was stopped at once, since a thread that needs the store may never be saved.

**Fix.** It catches up like any failed job. It is stopped unsaved only if that is not done in 20 s, and the store is still wanted.

**Test.** `tests/cases/promises/failed-store-skips-the-last-checkpoint.py`.

**Cost.** Such a job can take 20 s longer to fail. [A slower checkpoint](failed-store-skips-a-slow-checkpoint.md) was dealt with later.
