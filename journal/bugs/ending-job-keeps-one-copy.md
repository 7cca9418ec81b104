# A coupled job that was ending never replaced a lost copy

**How it showed.** A job that recovers as a whole was cancelled while the controller's disk was full, so its files had to wait. One of its holders was replaced.
`health --wait` never returned, and when the second holder was replaced the files were lost.

**Found by.** An independent tester.

**Cause.** Only a committed cut changes what a rank is restored from. Once a job had been told to stop, the directory ignored its ranks' reports, and a stopped rank
answers no round. So no cut was taken again.

**Fix.** A stopped rank exchanges no more mail, so it need not be consistent with the others. The directory treats each as a job of one, with cuts of its own, and
the rank's node answers rounds for it with all of its log that is safe. A loss still rolls no other rank back.

**Test.** `tests/cases/control/ending-job-keeps-one-copy.py`, and `a_stopped_rank_of_a_coupled_job_commits_without_the_others`.

**Cost.** The ranks of such a job go on being checkpointed until it has ended, as other jobs' threads are. That was not measured. No format changes, but
the entries of a job that has been told to stop no longer all show the same cut.
