# A job that was ending gave up its files when the other nodes were silent

**How it showed.** A job was cancelled, or a rank failed, and a node died. If every other node was paused or had lost power too, `fetch` had only the last checkpoint's files and failed, although all nodes came back.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A job whose lost threads have no room [waits for no replay](cancel-has-no-room.md), since its own threads may hold that room. The planner gives no room on a node that is silent, or that cannot start the job just now, and that counted too.

**Fix.** The replay is given up only if no node is silent, and one could start the job if it had the memory.

**Test.** `tests/cases/promises/cancel-in-a-power-cut.py`.

**Cost.** An ending job that really has no room also waits until each silent node has spoken or lost its lease.
