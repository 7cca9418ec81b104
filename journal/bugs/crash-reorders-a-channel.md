# A crash shuffled the values of a channel that joins had put in order

**How it showed.** A parent spawned twelve children in turn, and joined each before the next. Each sent its number on one channel. The parent's node crashed before it had read them, and it then got them in a random order. The job succeeded.

**Found by.** An independent tester.

**Cause.** A receive from anyone takes the message that arrived first. After a restore all the children that have exited send their mail again at once, even before the replay has spawned them.

**Fix.** A child's mail now counts as having arrived between its spawn and its join. A spawn gives the present time to whatever is there already. What [the child's manifest](joined-childs-values-are-missed.md) promises gets the time of the join,
and a receive from anyone waits for it before it takes anything later (`thread_io::promises`). An order that was made by way of a third thread is still not kept, as the known issues say.

**Test.** `tests/cases/mail/crash-reorders-a-channel.py`.

**Cost.** Such a receive may wait for a joined child's mail while later mail is there. The record changed. None of this was measured.
