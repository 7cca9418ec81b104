# Parking: an owner does not wait for the wire

When a thread is waiting for memory, a large thread that is leaving the same node is written to that node's disk and released at once. Its memory is free
after half a second, where the link would have taken four for each such thread. `--no-parking` turns this off.

## The problem

A thread that rewrites all its memory cannot be copied ahead. It holds its memory until its last byte has crossed the link, and such threads take turns.
In `spike-hot` the owner had its share for good only after 5 to 11 s.

## The design

The first idea was a thread that stays with its source, on the disk, is charged no memory and cannot run. The planner and P4 know of no such state, and a move
that was called off would need its memory back. So it was put off.

Post-copy already has the state that is needed. A released thread belongs to its destination, and its source only lends it pages. Parking changes where those pages
are kept, and nothing else: no message, and no rule of ownership. If the source or its disk fails, the thread is restored, as in any post-copy. Each page has a checksum.
If the disk will not take the pages, they are lent from memory as before.

No more threads are parked than it takes to make the room. One that has under 16 MiB left to send is not worth it.

The harness does not count a source as left until its parked pages have been sent, since it could not yet be switched off.

## Against waiting for the link

Six threads of 490 MB that rewrite all their memory were on two nodes of 2.4 GB, beside four smaller nodes, at 1 Gbit/s. An owner then started two threads of 2.1 GB, which fit only on the
large nodes. These are runs on 8-core VMs.

| | the owner first has its share, s | and for good, s | the borrower's longest stall, s | `fair_error` |
|---|---|---|---|---|
| waiting, six runs | 9.7 to 11.7 | 13.7 to 16.0 | 3.8 to 4.7 | 0.23 to 0.29 |
| **parking** | **1.5, 1.6, 1.6, 2.7** | **1.5, 4.7, 5.5, 7.2** | 9.0, 9.1, 8.7, 9.1 | 0.33, 0.34, 0.32, 0.35 |
| parking, with turns on the link | 1.7, 2.2, 1.5 | 4.4, 6.0, 4.3 | 13.6, 11.2, 13.4 | 0.35, 0.32, 0.35 |

Parking was kept, since the owner is the one who was promised the machines. The borrower pays: its threads stall from the start, where they used to run until their turn.
That adds to its `fair_error`, which in this layout is large either way, because the small nodes cannot give it its share.

Turns were meant to let the first parked thread finish early. They made the last one 4 s later instead. The likely reason is that only the source's link was counted, so both sources could pick one destination.
They were built in `905215f` and retired in `ebb0722`.

## It does not yet help `spike-hot`

At half its size, `share_s` was 19, 20, 22, 28 and 36 s with parking, and 14, 19, 22, 27 and 35 without. Its target is 2. Only the one cold thread was ever parked, because the planner hardly ever ordered a hot one away.
It started the owner's threads on nodes that had no room for them, and then moved *those* out, a few each second, while the rest waited at a barrier.

Two limits are parking's own. A source parks only for a thread that is waiting *there*, and not for one that the planner is waiting to send there. And a thread that has already been released is not parked.
