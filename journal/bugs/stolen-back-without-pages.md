# A thread that was stolen back landed without its pages

**How it showed.** A node was drained to two destinations. Threads were stolen from the one with a slow disk, and one was then stolen back. It ran on with zeros in every page that had not changed since its checkpoint, and nothing was logged.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The frames of a move named only the thread. The thread was offered twice on one stream, and the source took the late `Held` of the first offer for the answer to the second, so it left those pages out. A late `Accepted`, `Refused`, `Turn`, `Landed` or `Fault` could be mistaken in the same way, and so could the source's own `Withdraw`.

**Fix.** Every frame in both directions names its offer, by thread and epoch (`OfferId`). Calling a move off raises the epoch, so no two offers share a name. Besides, the destination declines a release unless each page that is present was received, will follow, or is on its disk. Any further slip of this kind only calls the move off.

**Test.** `tests/cases/state/stolen-back-lands-without-pages.py`, which also fails if the second defence is needed, and `a_release_is_declined_if_a_page_was_neither_sent_nor_held` in `protocol::migration`.

**Cost.** A byte or two in each frame. The protocol between nodes changed.
