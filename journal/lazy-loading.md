# Lazy loading: a warm move waits only for the bytes that changed

A thread whose destination holds its checkpoint now runs as soon as its changed pages have crossed the link. The other pages
stay on the destination's disk until the thread touches them, or the node is quiet. A restored thread starts the same way.
The borrower is packed in 2 s instead of 4.5. The price is that its threads wait for the disk afterwards, while others use the CPUs.

## The problem

The warm handover of `spike` took 3.9 to 4.4 s against a floor of 12.6, though the changed pages need only 1.3 s of the links.
The rest went into reading, checking and filling 8 GB that the destinations' disks already had, while the sources could not
be given up. [Warm moves](warm-moves.md) describes that eager design. It was last in 68f2840, and 7390f6f retired it.

## How pages stay unloaded

Post-copy could already run a thread with pages missing, but only briefly: nearly every system call waited for all of them, and
the thread could be neither saved nor moved. Now each call waits only for the pages that it could touch, and the node's scans
count unloaded pages as present and unwritten. So an incremental checkpoint and the move back never read them.

A call that unmaps or discards unloaded pages first waits for them to be loaded, which is wasted work. The alternative was to let
the worker drop them, but then a read that is already under way could land in memory that the thread has since mapped anew. With
the wait, a page is either the node's to fill or the worker's to change, and never both. An exit waits for all pages for the same reason.

If the disk fails a read, the thread is restored like any other whose memory is lost, and its copy on that disk counts as corrupt.
Fetching the one page from the other holder would save a rollback, at the price of a second path for a rare event.

## Which pages to read ahead

REAP sends the set of recently used pages with the snapshot. Linux shows which pages a process has *read* only to root, so the
source cannot know that set. The destination learns it from the faults instead.

The borrower in `spike` reads 64 bytes in every ninth page. Ordinary read-ahead would load everything, and none at all would take
a fault for every 30 microseconds of work. A fault gives the exact address, so three faults show the stride. `protocol::readahead`
follows such streams, of which a sweep is the simplest, and falls back to ever larger blocks for a thread that has no pattern.

Reading every ninth page of 2 GB on this machine's disk, which others were using:

| how | seconds | CPU seconds |
|---|---|---|
| all of it, 512 KiB at a time, 12 readers | 0.62 | 0.11 |
| single pages, 12 readers | 0.81 | 0.90 |
| single pages, 64 at a time by asynchronous I/O, 6 readers | 0.34 | 0.42 |

At first the store read through the gaps, as it already did, and the node only filled fewer pages. That was a wrong guess. It is fine
for one destination, where a thread took about ten faults and 33 ms in all. But six destinations share one disk in `spike`, and
they still read all 9 GB from it. Pages that lie far apart are now read singly, 32 at a time, and small requests go first.

## Eager against lazy

Alternating runs in an idle sandbox of 32 cores, all with the old planner. The scenarios were cut short: the spike came at 70 s and
lasted 16 or 20 s. *Packed* is when the sources were empty, and *at work* is when the borrower's work was back at 90%. The handover
also waits for the owner's share. Pauses are those of threads up to 8 MiB that moved in the handover, with their waits for pages.

| scenario | loading | packed, s | at work, s | `handover_s` | `resident_s` | GiB sent | pause p50 / p99, ms | `useful_work` |
|---|---|---|---|---|---|---|---|---|
| `spike` | eager | 5.3, 4.3, 4.5 | 5.3, 4.9, 4.6 | 6.5, 4.9, 4.6 | the same | 2.3 to 2.6 | 15 / 51 | 0.69, 0.67, 0.72 |
| | lazy, through the gaps | 1.9, 2.1, 1.9 | 4.0, 4.1, 2.5 | 4.0, 6.3, 2.5 | over 16 | 0.8 | 470 / 2,300 | 0.83, 0.71, 0.71 |
| | lazy, single pages | 2.0 | 3.9 | 3.9 | about 20 | 0.8 | 340 / 990 | 0.73 |
| `spike-sweep` | eager | 4.9 | 6.3 | 6.3 | 6.3 | 2.4 | 15 / 51 | 0.79 |
| | lazy, single pages | 2.3 | 4.7 | 4.7 | 18.1 | 1.0 | 580 / 2,700 | 0.72 |

The floor was 12.4 to 12.9 s. The harness called the 0.83 and the 0.79 upper bounds, because their native runs were disturbed. The last
three rows are one run each.

Lazy loading was kept. It frees the owner's machines in under half the time, sends a third of the bytes, and a thread that goes back
soon costs no reading at all. **It misses the targets for `handover_s` (2.4 s), for pauses (50 ms) and for `resident_s` in `spike-sweep`.**

- Packing is now bound by the links. The rest of the handover is the wait for the borrower's work. In the one run that was traced, the borrower
  had 5.4 CPUs while it moved, 7.7 after 3 s and 8.4 after 6. Its work for each CPU was a third down for a second, and whole again by 3 s.
- Pauses are bound by the one disk that all six destinations share. With one destination they were 23 ms at the median and 66 at p99.
- In `spike-sweep` the borrower's memory was within 2% of whole after about 9 s. The disk alone brings it now, where the links used to carry a quarter.

## What was not built

*Parking* would write a displaced thread to its source's disk, so that an owner that lacks memory need not wait for the wire. The
sandbox's disk wrote 1.3 to 1.6 GB/s, against 0.12 for a link, so it should help `spike-hot` most where each machine has a disk of its
own. Unloaded pages are half of what it needs. It also needs a thread that is charged no memory and cannot run, which neither the
planner nor P4 knows of yet.

The choice of pages is now made by two pure state machines, `protocol::migration`, which the simulator runs against real checkpoints'
contents. The choice of *which thread* goes down which stream, and the bookkeeping at each end, are still methods of the node's session.
