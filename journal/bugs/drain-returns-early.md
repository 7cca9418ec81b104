# `drain` returned while the node still had a thread's pages

**How it showed.** With one thread that kept rewriting 300 MiB, `drain` returned after 0.2 s and `health` exited 0. Stopping the node, as the steps for an upgrade say to, threw the thread back to its last checkpoint.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A drain counted only directory entries, and a post-copy commits when the thread lands, before its pages have crossed. Parked pages were overlooked in the same way.

**Fix.** A node reports how many of its outgoing lanes are open. A destination closes a lane only after it has put every page in place, so this covers pages in memory, on the disk and in the socket. Once the directory shows the node empty, `drain` waits for a report that was made since the last move began, and that shows no lane open. Until then `nodes` shows the node as draining, and `health` names it.

**Test.** `tests/cases/state/drain-returns-early.py`.

**Cost.** A drain that moves threads may take two more heartbeats. A node's report has a new field.
