# A coupled job filled disks of the advised size, and never checkpointed again

**How it showed.** On disks of three times the nodes' memory, a job that recovers as a whole and rewrites its heaps hung in its second `tw_checkpoint`.

**Found by.** An independent test, and its second cause by reading.

**First cause: the advice was wrong.** Take two nodes of memory M, which the job fills. Either may be lost at any moment, so each disk must always hold a whole cut, of 2M. Ranks of different cuts
do not fit together, since such a job keeps no mail. So a disk can give up nothing of the old cut until it has all of the new, and if the two share no pages that is 4M.
An independent check agreed. The argument is for two nodes: a larger cluster could perhaps come nearer to 3M, by another design.

**Second cause.** If one holder accepted an attempt and the other did not, the first kept it until the next attempt was accepted. That needed room for a third checkpoint of the rank, which P2 does not ask for.

**Fix.** The guide advises over four times the memory. A full holder goes back to the kept checkpoint for a later save that keeps that one and does not build on the newest (`Change::DropAttempt`).
The owner cannot be relying on the newest then, since accepting the save would have dropped it too.

**Options,** none of which was built.

| option | why not |
|---|---|
| Write the new cut to one holder of each rank, and then replace the old copies one by one. | On two nodes, whichever copy goes first, one disk is left with ranks of two cuts. |
| Recover thread by thread when the disks are short. | Senders then keep their mail in memory, which such a job has filled. |
| Erasure codes. | They need more than two nodes, and another design. |

**Tests.** `tests/cases/moves/coupled-job-outgrows-its-disks.py` now has disks of the new advice, and is otherwise as it was. It shows that the advice suffices, and does not test the change to the store.
That has `a_coupled_rank_that_repeats_an_attempt_needs_room_for_two_checkpoints_and_not_three`, and a test in `kept.rs`. No case on real processes has just one holder accept an attempt.

**Cost.** Disks are a third larger. On smaller ones such a job still waits for room. The journal has one more kind of change.
