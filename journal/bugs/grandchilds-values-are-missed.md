# A parent missed the values of its children's children

**How it showed.** A parent joined six children, each of which had joined a child that sent the parent 20 MB on a channel. `try_iter` then missed values, and the job succeeded.

**Found by.** An independent tester.

**Cause.** A child's [manifest](joined-childs-values-are-missed.md) listed only its own streams to its parent.

**Fix.** It also lists streams to any thread that may be an ancestor, and each parent passes on those that are not to itself (`thread_io::family_mail`). They are counted as the thread sends and joins,
and not taken from its outbox, so a replay makes the same manifest. A child of a rank lists only streams to that rank.

**What is left.** A thread that spawns for hours must not grow for ever, so it keeps the latest 4,096 streams of its descendants, and the first 4,096 of its own to others than its parent. Mail on any other can still be missed,
if it has not arrived by then (`first-of-many-grandchildren-is-missed.py`). A stream could be dropped safely once its receiver has saved it, but the thread in between never hears of that. [That bound has since gone.](first-of-many-grandchildren-is-missed.md)

**Test.** `tests/cases/mail/grandchilds-values-are-missed.py`, and `a_parent_finds_all_that_was_sent_by_the_descendants_of_a_child_that_it_has_joined`, which has crashes, moves and four generations.

**Cost.** The record and the manifest changed. A stream takes 32 bytes in a manifest, where it took 16, and a thread's lists take a few hundred KiB at most. Nothing was measured.
