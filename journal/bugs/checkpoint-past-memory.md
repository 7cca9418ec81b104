# A thread of 16 MiB wrote a checkpoint of 600 MiB

**How it showed.** A worker that had been taken over write-protected addresses that it had never touched. The kernel listed them as swapped out, and both holders wrote them all.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Nothing compared a scan of a thread's pages with its charge. The marks cost only page tables, so the warden did not see them.

**Fix.** Every scan goes through `Errand::scan`, whether for a checkpoint, a move or parking. If it finds more than twice the thread's [peak](freed-memory-is-needed-again.md) and 1 MiB, the
worker is killed before a page is sent. Twice is allowed because a scan of a running thread is not of one moment.

Before Linux 6.7 a scan cannot tell a page that has only been read from one that holds something, so a right program could pass the bound, and it is not applied there.

**Test.** `tests/cases/security/checkpoint-past-memory.py`.

**Cost.** A scan of a thread that has more than doubled since its errand began asks the session once. No format changed.
