# Slow MPI polls missed a message

**How it showed.** A rank polled quickly, and then twice a second. It did not see a message for minutes.

**Cause.** To keep the log short, the library [answered up to 255 polls without looking](../mpi.md#polling). It cannot know how far apart they are, since reading the clock is logged too.

**Fix.** Every poll looks, and the log keeps up to 255 timeouts in a row in one entry of two bytes. That serves every poller, not only MPI's.
An unlogged call that tells the library when to look was rejected: a replay could be told so where the first run was not.

**Test.** `tests/cases/mpi/slow-polls-miss-a-message.py`, and `timeouts_share_entries_and_a_replay_repeats_each_wherever_the_log_was_sent`.

**Cost.** An `MPI_Iprobe` that finds nothing takes 300 to 490 ns on a busy host, where it averaged 39 to 49. A program must be linked again to get the fix.
