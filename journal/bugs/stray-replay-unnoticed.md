# A replay that strayed went unnoticed once its receiver had ended

**How it showed.** A rank sent a value from `rdtsc` to a child or another rank, which used it and ended. Then the sender's node crashed. The job
succeeded, with a new value beside results that came from the old one. So it did if the replay sent to another port, or sent less.

**Cause.** Only a stream's receiver had the hash of what had been sent, and mail for a thread that had ended was dropped unchecked.

**Fix.** A sender keeps a running hash of all its messages and of where they went (`thread_io::sends`). A receiver that exits asks its senders to log that
hash, and stays as a mailbox until they have. A replay compares its own sends with each such entry. The node hears of a rank's exit only once the senders that
are ranks have answered, so a job cannot succeed ahead of the comparison. A message that waits for a write of the log anyway, as a child's argument does, has
its hash in that write. A receiver also fails the job if a sender says that it has ended short, or retires while its mail is in no checkpoint.

Two other ways were rejected. To log before every send would cost a write to two disks for each message. `rdtsc` could be made to fault and be logged, but
the worker's own clock uses it, the fault tests use it to see rollbacks, and `rdrand` and `rcpps` cannot be made to fault.

**Tests.** `tests/cases/programs/stray-replay.py`, `a_replay_that_strays_fails_loudly_though_its_receiver_has_ended`, and
`a_replay_that_ends_without_a_message_that_was_received_fails_loudly`. The test that a named ping-pong logs nothing now measures that before the exits, and bounds what they add.

**Still open.** If a replay sends nothing more on a stream and retires, while the receiver lives on with the message in a checkpoint, nobody compares
(`known_issue_so_does_one_whose_living_receiver_has_that_message_in_a_checkpoint`). A sender would have to log its sends before any receiver's checkpoint has them.

**Cost.** A rank's exit is recorded one write of a log later, and waits while a rank that sent to it is being restored. A write that a send waits for is
about eight bytes longer. The protocol of mail, the log and the record changed.
