# A restarted node never joined while the controller's disk was slow

**How it showed.** With syncs of 1.5 s on the controller, a restarted node was shown as up and was given a thread, which stood still.

**Found by.** An independent test.

**Cause.** The node gave each request to join up after 2 s. The reply waits for the leader's newest batch, which takes up to two syncs while others write. Each retry renewed the lease, and then waited anew.

**Fix.** The node repeats the request every 2 s as before, but listens to each for a minute. A longer timeout alone would not do: without the repeats, the new lease can run out before the reply comes.
A reply about a session that has expired meanwhile does no harm, since no thread runs before the first heartbeat has been answered.

**Cost.** None was measured. No format changed.

**Still open.** From reading: the reply that a session has expired waits for a sync too, and a heartbeat is listened for only as long as a lease.

**Test.** `tests/cases/record/slow-controller-disk-keeps-a-node-out.py`. It now waits 120 s in place of 30 s, for hosts whose own syncs take a second, and fails without the fix all the same.
