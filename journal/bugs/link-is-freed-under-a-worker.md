# A link's memory was freed under a worker that was stopped

**How it showed.** Two nodes of one machine shared memory for a job's mail. One was paused, or its worker was stopped, and the link closed. The worker died as it resumed, which cost a restore.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Either node truncated the memory five seconds after it had closed the link, whether or not the workers had run since.

**Fix.** A node keeps the memory until its own worker has said that the link is closed, or has ended. Each node has a shared lock on the file until then, and only one that can lock it alone truncates it.
A link that its worker has not acknowledged counts against the limits on links, so silence hoards no more than open links could.

**Tests.** `tests/cases/mail/link-outlasts-a-pause.py`, and `memory_is_freed_only_once_both_nodes_have_revoked_it`.

**Cost.** Half a MiB stays in use for as long as a node is paused. No format changed.
