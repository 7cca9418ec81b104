# Clocks that jump, and machines that stay away

No decision rests on one machine's wall clock any more. A node reads its wall clock once and counts on from there on a
steady clock, and ended jobs age by the cluster's uptime. A thread that waits for a machine now names it, `tidewater forget`
ends the wait, and a leader that few nodes can reach gives way.

## The problems

A leader whose clock was fifteen days ahead for ten seconds deleted all 5,171 ended jobs. A node whose clock was an hour
ahead for two seconds left a thread asleep on any node, because a thread's clock never went back: it stood still until real
time caught up. The tests in `cli/tests/cluster/clocks.rs` showed two siblings. A jump ahead cut sleeps short, and a node that
had *started* with a wrong clock did the same harm with no jump at all. All four tests failed before the change.

## The time that threads see

| option | why not, or why |
|---|---|
| Give each thread a monotonic clock of its own, and let its wall clock follow the machine | `pthread_cond_timedwait` waits for a time on the wall clock, so a deadline worked out during a jump still hangs. A long sleep could no longer be credited with the time that a crash took. |
| Every node takes the leader's time | The leader is one machine too. |
| **Each node counts on a steady clock, and is corrected only towards the majority of machines** | Chosen. A jump changes nothing, a node that started wrong is put right in about two seconds, and setting every clock still works. |

`CLOCK_BOOTTIME` is slewed by NTP just as the wall clock is, so ignoring the wall clock costs no drift. Two machines that
disagree have no majority. For that case a thread that knows a later time than its node's runs on from there, so that its clock
never stands still. That lead is not in the thread's record. If it were, it would grow with each trip between the two nodes.
With no majority, a sleep could still end early when its thread moved to the node that was ahead, until [sleeps got a count of their own](bugs/wall-clocks-end-sleeps.md).

A leader that was paused finds every heartbeat old by the same amount, which looks like a majority. So a result must come twice
in a row, and a node ignores an answer that took over half a second.

## Deleting

An ended job is deleted after fourteen days of the cluster's uptime, which leaders count on their steady clocks and save every
ten minutes. A leader that dies loses what it had not saved, so jobs can only be kept too long. The majority's time would not do
here, since a cluster of one machine has none. Uploads were already aged by counting sweeps, and nothing else deletes by time.

The fault campaign preloads a small library into its nodes, their workers and its controllers, and makes one process's
clock jump by a second, an hour or fifteen days either way. It works beneath the code, so it also covers reads of the clock that
nobody has thought of. etcd does not use the C library, and its clock is not made to jump.

## A machine that does not come back

A holder that has restarted is not believed alone, so after a power loss a thread waits for its other holder. If that machine was
replaced under another name, the thread waited for ever, and the job said only that it was being restored. A timeout would
be wrong: the holder that is up may have an old disk, and only the operator knows that the other is gone. `forget` says so, and
recovery then treats that holder as it treats one with an empty disk. The node's id is never used again.

## A leader that few nodes reach

The leader kept its term for as long as it could reach etcd. Giving way whenever most nodes are silent would make leaders
take turns for ever in a cluster whose nodes are simply off. So the leader asks the other controllers which nodes are asking
*them* for a lease, and gives way only if those that it does not hear outnumber those that it does. A controller that cannot reach
the catalog reports none.
