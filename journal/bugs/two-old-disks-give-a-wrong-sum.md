# After two old disks a job succeeded with a wrong sum

**How it showed.** Both holders of a parent came back with disks that were four seconds old, which is beyond the fault model. The job may then fail, but it
succeeded with 6220 for 7260. A receiver in the same position waited for ever.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The parent went back behind spawns that the directory had. It was given new ids for them, those children were taken for recorded and never
born, and it was told that they had ended. The receiver asked for mail that its sender had dropped, and the sender ignored that.

**Fix.** When a restored thread starts, its node compares the children that its checkpoint and log name with the directory's count, and fails the job if
there are fewer. A sender fails the job if a receiver lacks what it had said was saved.

**Tests.** `tests/cases/state/two-old-disks-give-a-wrong-sum.py`, and `a_receiver_that_goes_back_behind_its_checkpoint_fails_the_job_instead_of_waiting`.

**If the senders had retired.** Then nothing was left to compare with, and the receiver was told that they had ended. Now each packet carries its
sender's *watermark*, which is the number of its newest confirmed checkpoint and the length of its safe log. A thread that retires first raises its peers'
watermarks in the directory, and a thread that is restored from behind its own fails the job. See `two-old-disks-lose-retired-mail.py` and
`so_does_one_whose_sender_has_retired_since`. A thread passes on at most 4,096 watermarks, and the comparison is made only when a thread starts.

**Cost.** A packet's head has two more numbers, and a retirement may rewrite its peers' entries. The protocols of mail, workers and nodes, the record and the
catalog's entry changed.
