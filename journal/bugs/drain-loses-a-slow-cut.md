# A drain threw away a job's work if its cut was slow

**How it showed.** A job that recovers as a whole had a small rank on a draining node, and no other worker had the mappings for it. Another rank's checkpoint took over a minute. The small rank was given up before
that was done, so both went back to their births.

**Found by.** A developer, by reading.

**Cause.** A node [suspended](full-workers-block-a-drain.md) such ranks after a minute in which none of its *own* checkpoints was under way, so that a hostile job could not hold up a drain. It could not tell that from a slow rank elsewhere.
It also took a cut for fresh if its own rank's checkpoint was, though the others' might be far older.

**Fix.** There is no limit any more. A rank is suspended only once a cut is committed that was announced after the drain began, so the job keeps all that it had done by then. Meanwhile `drain` names the job, and says what it waits for.

**Test.** `tests/cases/scale/drain-waits-for-a-slow-cut.py`.

**Cost.** A job that recovers as a whole, fills its other workers and never finishes a cut holds up a drain until it is cancelled or a node is added. One that already has a suspended rank did too, until [a later fix](second-drain-waits-for-ever.md). No format changed.
Suspended threads are still restored and not moved, and repeat what they did while their checkpoint was written.

A worker that is found to be full too late was [another bug](drain-moves-into-a-full-worker.md).
