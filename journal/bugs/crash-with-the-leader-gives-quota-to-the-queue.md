# A crash that took the leader too gave a job's quota to the queue

**How it showed.** A job took 200 MiB, and within 5 s its node and the leader died. It was then refused that memory, which a queued job had.

**Found by.** An independent tester of the queue.

**Cause.** Only the dead leader knew what the job had held, since accounts are saved every 5 s.

**Fix.** The new leader takes it from the tenant's bound on leases, which is saved before any grant is shown. It keeps the least that this allows for the job, which waits for anything up to the most.

**Test.** `tests/cases/queue/crash-with-the-leader-gives-quota-to-the-queue.py`.

**Cost.** The bound is a tenant's, and moves in sixteenths of its quota. So such a job may wait for memory that it never had, where it would have been refused.
