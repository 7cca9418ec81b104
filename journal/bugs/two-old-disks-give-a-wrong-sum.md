# After two old disks a job succeeded with a wrong sum

**How it showed.** Both holders of a parent came back with disks that were four seconds old, which is beyond the fault model. The job may then fail, but it
succeeded with 6220 for 7260. A receiver in the same position waited for ever.

**Cause.** The parent went back behind spawns that the directory had. It was given new ids for them, those children were taken for recorded and never
born, and it was told that they had ended. The receiver asked for mail that its sender had dropped, and the sender ignored that.

**Fix.** When a restored thread starts, its node compares the children that its checkpoint and log name with the directory's count, and fails the job if
there are fewer. A sender fails the job if a receiver lacks what it had said was saved.

**Tests.** `tests/cases/state/two-old-disks-give-a-wrong-sum.py`, and `a_receiver_that_goes_back_behind_its_checkpoint_fails_the_job_instead_of_waiting`.

**Still open.** If the lost mail's sender has retired, and the receiver has not spawned since, nothing is left to compare with
(`two-old-disks-lose-retired-mail.py`). The directory would have to record the receiver's checkpoint before a sender may retire on its word.

**Cost.** None. No format changed.
