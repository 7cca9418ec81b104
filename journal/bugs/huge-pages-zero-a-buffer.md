# With huge pages, `realloc` after a warm move zeroed the buffer

**How it showed.** With `transparent_hugepage/enabled` set to `always`, a program grew a buffer just after a warm move. The buffer then read as zeros, and the job succeeded. Small threads also held twice their node's memory, and their worker was killed.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A first touch brought 2 MiB, uncharged, so free addresses had pages, and those were saved. After a landing they were still to be loaded, but `mremap` put the buffer there without waiting, and the loader overwrote it. A stray write to a free address did the same on any kernel.

**Fix.** There are three defences. A worker turns huge pages off for its whole process. A thread that lands with pages missing at free addresses waits for them before any system call. And the node never overwrites a page of a thread that has landed: if one is in the way, the thread is restored.

**Test.** `huge-pages-zero-a-buffer.py`, `huge-pages-kill-the-worker.py` and `stray-write-zeroes-a-buffer.py` in `tests/cases/state`.

**Cost.** On machines set to `always`, a program with a large working set has more TLB misses than it would natively. This was not measured. No format changed. Threads now get [huge pages where they are safe](../huge-pages.md).
