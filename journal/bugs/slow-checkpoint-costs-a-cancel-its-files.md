# A slow checkpoint and one crash cost a cancelled job its files

**How it showed.** A job was cancelled, and its thread's checkpoint took over 10 s. Its node then died during the delivery, and `fetch` failed with none of the 64 MiB.

**Found by.** An independent audit.

**Cause.** A thread gave up on that checkpoint after 10 s, since jobs are often cancelled just because they cannot be saved. It did so even while the checkpoint was being written.

**Fix.** Its node asks it to wait again, for as long as its checkpoint is being written or waits its turn, and [few have failed](retried-checkpoint-costs-a-cancel-its-files.md). A second `cancel` still waits for nothing.
In a job that recovers as a whole, a rank whose own part is written still waits only 10 s for the rest of the cut.

**Test.** `tests/cases/promises/slow-checkpoint-costs-a-cancel-its-files.py`.

**Cost.** A cancel or a failure waits for the whole checkpoint of a large thread that has files.
