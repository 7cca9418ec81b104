# The controller: one leader, in memory, with group commit

## One leader, not shards

The first design divided the directory and the nodes among controllers by lease. Then a spawn, its quota
and its placement could belong to three processes, and ending a session to all of them. Before building
that we measured the simple thing at the target's size: one process, one lock, everything in memory.

`cargo test --release -p tidewater-controller -- --ignored --nocapture --test-threads 1`, embedded
catalog, one client asking in turn, on a shared machine at a load of about 5 of 32:

| with 1,000 nodes and 200,000 threads | took |
|---|---|
| 1,000 joins | 0.67 s |
| admitting and placing ten jobs of 20,000 ranks | 0.94 s |
| showing every node its 200 entries | 0.30 s |
| restarting: load, rebuild every index and allocator, answer a client | 0.35 s |
| ending a session and placing its threads elsewhere | 13 ms |
| cancelling a job of 20,000 threads | 44 ms |

The restart is far inside a 3 s lease, which was the worry. So there are no shards. These nodes were only
names and sent no load reports: what 1,000 real nodes' heartbeats cost is not yet measured. The known
weak spot is the one lock. Admitting 20,000 ranks holds it for some part of 94 ms, and heartbeats wait.
[Cells](cells.md) later took most nodes off the leader, and left it the deciding.

## Nothing is shown early

Every decision goes through one function, which holds its answer until the batch that is open at that
moment is saved. Reads wait too, so no caller can see a decision that a crash takes back. Heartbeats must
not wait, or a slow disk would stop every thread in the cluster. They read a second, small copy (members,
recoveries, which jobs have ended) that is updated after each commit.

Pokes go out *before* the commit. They say nothing, and the sync that they cause waits like any other, so
the node's round trip overlaps the write.

## Leases count the time that the leader was awake

A leader that is paused for ten seconds wakes to find every deadline past, and would end every session,
rolling back the whole cluster for its own fault. Detecting the pause and granting a grace period needs a
threshold, and fails under a run of pauses just below it. Instead the leases' clock advances by at most an
eighth of a lease between two looks. That clock is never ahead of the real one, so it is safe.

## A failover fits in a lease

A node logs a renewal that comes with less than half its lease left. With the default 3 s, three
controllers on etcd, a development build and a shared machine at a load of 30 to 40 on 32 cores, the least
that any of three nodes had left was 1.2 s over five kills of the leader, and 1.0 s over five pauses of it.
No lease lapsed.

The first test of this checked only that no session ended. That proves too little: a new leader's grace
keeps a session alive through a lapse, during which its threads were frozen. Nodes now say when a lease
has lapsed, and a second test looks for that.

In that run the kills came faster than the restarts, so at times one controller was alone. It led, and
leases and threads went on, but it confirmed no output until a second was back. That is as intended: one
copy is not enough to call anything saved.

## Output: segments that cannot diverge

The obvious store is one file for each job, copied to the other controllers. But a leader that dies leaves
an unconfirmed tail on some disks, and the next leader writes other bytes at the same offsets. Mending that
needs truncation, truncation needs a fence against the old leader, and a fence kept on a disk that may come
back old is no fence. That is Raft over again.

So each leader starts a new file with a random name, and the catalog lists the files and their confirmed
lengths. A file has one writer ever, so any two copies agree as far as they go, and "catch up", "rebuild a
lost copy", "mend rot" and "replicate a new line" are all one operation: pull what you lack. The price is a
catalog commit for each batch of output. One line, alone, is confirmed in 0.67 ms (p99 0.87) on one
controller.

Garbage is aged in sweeps and not in seconds. By the clock, a follower that had been cut off for an hour
and then heard from a stale leader would delete everything that the stale list lacked.

## Quota: recall, then refuse

Nodes lease quota ahead of need, so a tenant can look full while much of its quota lies unused on other
nodes. A refusal is an answer that the program sees, so it must not depend on that. A request that does not
fit gets a ticket for a recall that *starts after it*, and is refused only when that recall is complete.
Remembering "recalled a moment ago" would be cheaper, but would refuse a spawn whose quota a thread on
another node had just freed.

A node need not acknowledge a recall. It acts on one heartbeat's reply before it sends the next, so its
second heartbeat proves that it has heard, and the sync after that is its answer.

For the same reason a request that would fit if a node that has just died came back waits, for up to five
minutes, instead of being refused: a crash may cost time, but must not turn a `malloc` into a failure.

One case is left. While a thread moves, both nodes count its charge for a moment, so a tenant within one
thread's size of its quota can be refused wrongly. Counting it nowhere for that moment would overcommit.
