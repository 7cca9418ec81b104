# A thread on disk took the room that was made for a move

**How it showed.** Every 7 to 10 s a thread was suspended to make room for a short tenant, which still got 0.10 of its 0.30 CPUs for good.

**Found by.** An independent tester of fair share.

**Cause.** [The room](full-nodes-never-swap-threads.md) was kept only from the suspended thread's own job. Any other thread that waited on disk was resumed into it.

**Fix.** No job's threads are resumed on that node until the place has been kept for its 5 s.

**Test.** `tests/cases/shares/short-tenant-gets-a-detours-room.py`.

**Cost.** A thread on disk can wait that much longer, even if the node has room for both.

**What is left.** Another tenant's *move* can still take the room, so it can take a second suspension and several orders. `waiting-thread-takes-a-detours-room.py` allows only two orders, and is expected to fail.
