# A broken rank cost the others their last checkpoint

**How it showed.** One rank's replay strayed in a job that recovers as a whole. The nodes restarted during the delivery, and another rank's file was lost.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** A cut needed every rank, so such a job was stopped at once.

**Fix.** The coordinator leaves a broken rank out of cuts, rounds and rollbacks, and the job catches up like any that has failed. The rank keeps its old incarnation, so nobody takes its mail if it is restored.

**Test.** `tests/cases/promises/broken-rank-skips-the-last-checkpoint.py`.

**Cost.** Such a job takes one cut longer to fail.

**What is left.** A rank that is still replaying, and waits for mail, is stopped as it is, since the broken rank may have been its sender.
