# A replay that strayed went unnoticed once its receiver had ended

**How it showed.** A rank sent a value from `rdtsc` to a child or another rank, which used it and ended. Then the sender's node crashed. The job
succeeded, with a new value beside results that came from the old one. So it did if the replay sent to another port, or sent less.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Only a stream's receiver had the hash of what had been sent, and mail for a thread that had ended was dropped unchecked.

**Fix.** A sender keeps a running hash of all its messages and of where they went (`thread_io::sends`). A receiver that exits asks its senders to log that
hash, and stays as a mailbox until they have. A replay compares its own sends with each such entry. The node hears of a rank's exit only once the senders that
are ranks have answered, so a job cannot succeed ahead of the comparison. A message that waits for a write of the log anyway, as a child's argument does, has
its hash in that write. A receiver also fails the job if a sender says that it has ended short.

**If the receiver lives on.** That first fix missed a replay which never comes to some stream and then retires. The sender has not heard of the stream, and a
receiver that has the message in a checkpoint could not tell it from an honest one. Now a sender that exits logs its hash, tells each receiver where its stream
ends, and retires only once that receiver's checkpoint has heard it. A receiver whose sender has retired without that word, and without a hash in its log, fails the job.
A child's result needs none of this, since every replay sends it.

**A bug in the first fix.** An exited thread let its senders forget it once they had answered, though its checkpoint was from before their answers. After a restore it asked
again, and nobody answered. It stayed until those senders had retired, and a rank's exit was not recorded until then. Now senders may forget it only after a checkpoint that has their answers.

Two other ways were rejected. To log before every send would cost a write to two disks for each message. `rdtsc` could be made to fault and be logged, but
the worker's own clock uses it, the fault tests use it to see rollbacks, and `rdrand` and `rcpps` cannot be made to fault.

**Tests.** `tests/cases/programs/stray-replay.py`, `a_replay_that_strays_fails_loudly_though_its_receiver_has_ended`, and
`a_replay_that_ends_without_a_message_that_was_received_fails_loudly` and the three tests after it. The test that a named ping-pong logs nothing now measures that before the exits, and bounds what they add.

**Cost.** A rank's exit is recorded one write of a log later, and waits while a rank that sent to it is being restored. A write that a send waits for is
about eight bytes longer. A thread that has sent anything but its result writes its log as it exits, and lingers for one more checkpoint of each receiver even if all its mail is saved.
The protocol of mail, the log and the record changed.
