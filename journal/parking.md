# Parking: an owner does not wait for the wire

When a thread is waiting for memory, a large thread that is leaving the same node is written to that node's disk and released at once. Its memory is free
after half a second, where the link would have taken four for each such thread. `--no-parking` turns this off.

## The problem

A thread that rewrites all its memory cannot be copied ahead. It holds its memory until its last byte has crossed the link, and such threads take turns.
In `spike-hot` the owner had its share for good only after 5 to 11 s.

## The design

The first idea was a thread that stays with its source, on the disk, is charged no memory and cannot run. The planner and P4 know of no such state, and a move
that was called off would need its memory back. So it was [put off](lazy-loading.md).

Post-copy already has the state that is needed. A released thread belongs to its destination, and its source only lends it pages. Parking changes where those pages
are kept, and nothing else: no message, and no rule of ownership. If the source or its disk fails, the thread is restored, as in any post-copy. Each page has a checksum.
If the disk will not take the pages, they are lent from memory as before.

No more threads are parked than it takes to make the room. One that has under 16 MiB left to send is not worth it.

The harness does not count a source as left until its parked pages have been sent, since it could not yet be switched off.
