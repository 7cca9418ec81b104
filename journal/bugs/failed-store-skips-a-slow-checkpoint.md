# A job whose store failed gave up on a slow checkpoint

**How it showed.** An input changed, and the job's last checkpoint took over 30 s. Its node restarted during the delivery, and its file was lost.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** After 20 s the job was stopped, whatever it waited for.

**Fix.** It goes on waiting while a thread has caught up and nothing obstructs its checkpoint. A recovery ends that wait, since that is what comes of a checkpoint which the store holds up.

**Test.** `tests/cases/promises/failed-store-skips-a-slow-checkpoint.py`.

**Cost.** Such a job fails only once its checkpoint is done.
