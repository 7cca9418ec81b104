# A new leader counted old recoveries again

**How it showed.** After a restart of the leader, `tidewater_recoveries_total` fell to a number above zero. Prometheus reads that as so many new recoveries.

**Found by.** An independent tester of the queue.

**Cause.** A new leader counted from zero for each session, though sessions outlive leaders.

**Fix.** An inherited session counts from its first report to this leader. That holds for all the nodes' counters.

**Test.** `tests/cases/operator/new-leader-counts-recoveries-again.py`.

**Cost.** What a node does while there is no leader is not counted.
