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

## Shortening the pauses

A pause has two parts: the time for which the thread is frozen, and its later waits for pages. Four things were tried.

**Fewer faults.** A log of addresses showed that five of a thread's ten faults were in its statics and its allocator's books, at the same offsets in every thread.
Those pages are short runs among written ones, so the first fault now brings the shortest runs, up to 128 KiB. A stride that repeats to the byte is also read ahead eight times as far at once.

**Short slices** for the kernel threads that load and carry pages, so that they get a core as soon as they wake. Alone this gained little, but it costs nothing.

| a quarter-size `spike` on 8-core VMs | a thread's waits for pages: median, ms | p99, ms |
|---|---|---|
| before | 19, 20, 21, 22, 29 | 86, 114, 177, 188, 539 |
| short slices | 22, 22 | 88, 147 |
| fewer faults | 13, 19 | 76, 165 |
| both, one run | 12 | 46 |

**A gate,** by which a destination called for the next thread only when fewer than three were waiting for its disk. And **hurrying** the stream of any thread with over 64 KiB to send in its pause.
Both lost, and neither was committed. These are the warm waves of `micro-wave` at 1 Gbit/s, on three VMs:

| | the wave, s | pauses of up to 8 MiB, p99 ms |
|---|---|---|
| neither | 1.84, 1.64, 1.56, 1.73 | 47, 44, 45, 45 |
| the gate | 1.87, 1.68, 1.90, 1.54 | 48, 49, 50, 53 |
| hurrying | 2.17, 2.19, 2.06 | 89, 86, 94 |
| both | 2.01, 2.14, 2.16, 2.11 | 132, 113, 82, 70 |

In one shortened `spike` each, which also differed in the background reader, the gate cut the handover's p99 from 91 to 60 ms and raised the whole cycle's from 102 to 130. It was not tried on the slow disk below, where it has most to offer.

**The target of 50 ms is still missed in `spike`.** With a quick disk the p99 is 102 ms. Most of that is frozen time: one thread in ten runs while it is being copied, and its 400 to 800 KB must then cross
a sixth of a link. Where all 16 nodes share one slow disk, the p99 is 0.3 to 1.9 s, and 5.1 s in `spike-sweep`. There the disk is the likely limit, since the cold runs on the same machine had 40 to 79 ms.

## When to load the rest

The background reader used to work a third of the time. On four-core VMs, which are slow to hand out fresh memory, that took CPU from the tenants. The receivers then
looked slow, and the planner emptied them again: the borrower was packed after 16 and 27 s. The reader now works a ninth of the time unless a core stands idle, and then it does not rest at all.
In the next ten runs the borrower was packed after 1.7 to 3.3 s. On a machine of 32 cores, a reader that did not rest had all the pages in memory after 10 s instead of 20.
