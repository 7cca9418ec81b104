# The crash of a third rank made an allocation fail

**How it showed.** Rank 0 sent rank 1 48 MiB and then allocated 80, under a quota of 100. Rank 1 first waited for a word from rank 2. With no fault that worked. If rank 2 had just crashed and had ten seconds of work to do again, the allocation was refused.

**Found by.** An independent tester.

**Cause.** An allocation waited only five seconds for unreceived mail, unless [the receiver itself](crash-leaves-mail-in-the-quota.md) had been struck. But a fault can make any thread of a job late.

**Fix.** The leader works out which jobs are *set back* (`controller/src/state/setbacks.rs`): while a node with their threads is silent, while a thread waits to be restored, and then for three times the work that was lost.
The five seconds begin only after that. The wait has an end, so a job whose receiver polls [does not hang](old-crash-hangs-an-allocation.md).

**Test.** `tests/cases/mail/third-rank-leaves-mail-in-the-quota.py`, and a unit test beside the fix.

**Cost.** After a fault, an allocation that is rightly refused on account of unreceived mail waits for up to three intervals between checkpoints, or three times the job's age if it has none. The advice to nodes has a new field.
