# A parent missed the values of a child that it had joined

**How it showed.** A parent joined six children, each of which had sent it 20 MB on a channel, and then collected the values with `try_iter`. It got none, and the job succeeded. With the standard library's channels it gets all.

**Found by.** An independent tester.

**Cause.** The news of an exit has a port of its own, and ports do not wait for one another. A message past the inbox's bounds is admitted only once the thread waits for it, which a receive with no patience never does.
Small values merely won the race.

**Fix.** Just before the news of its exit, a child's worker sends a *manifest*, which says where each of the child's other streams to its parent ends (`thread_io::manifest`). The parent's worker takes it out of the
stream. A receive does not time out on a port to which a manifest has promised a message that has yet to come. That holds for C too, and programs need not be built again.

**Test.** `tests/cases/mail/joined-childs-values-are-missed.py`.

**Cost.** One more small message for each child that has written to its parent. A receive with a timeout may outlast it, until such a child's mail has come. The record changed. None of this was measured.

A grandchild's values were still missed, until [a later fix](grandchilds-values-are-missed.md).
