# Preloading: a warm thread's pages are read before it is stopped

## The problem

With [lazy loading](lazy-loading.md), `spike` had a `working_s` of 4.6 to 10.2 and pauses of up to 3 s. Two traces showed why.

**With a quick disk,** `spike-half` had a handover of 1.86 s and a p99 pause of 64 ms. The first thread landed after 0.48 s. The rest took 1.15 s, on the link of
one receiver that was given 211 of the 462. A thread then cost its new node 3 ms of CPU in loads that it waited for, and 13 ms in background loads, since
what it had left was in scraps. For four seconds that took two cores, and the workers' control threads went from 0.4 cores to 0.7.

**With a slow disk,** which was eight nodes and 950 threads behind a limit of 25,000 reads a second, the handover took 5.4 s. It was bound by the links,
since 100 of its 565 moves were cold. The long pauses were not in the handover, where a thread faults only when its turn for a CPU comes. They were in the
regrowth, where every thread runs at once and they all queue for the disk. Those threads had been running well where they were.

## What was built

- The destination reads the checkpoint into the prepared thread from the offer until the release. Large reads in order cost far less than scattered ones.
- A user's move waits 25 ms for that, and is lazy about the rest. At first, so did one that makes room.
- A move that only evens out the load also waits until the disk has turned to it, which it does only when no landed thread is waiting. The disk so sets the pace of a regrowth.
- Checkpoints' indexes are read ahead of all pages, and several at once. A lane used to open them one after another, behind the loads.
- The background reader waits for a second of quiet, and wakes the worker once for a thread, and not for each chunk.
- The worker frees a departed thread 2 MiB at a time, between commands. A kernel thread for that would have been one more in every worker, and its `munmap` would still hold the lock that the next arrival needs.

## Figures

`spike` at full size, cut short to a spike of 20 s at 106 s, on 32 cores with one disk. 953a003 (lazy) and 8527e18 (mixed) ran in turn, in this order.
The second also has [the pool](page-pipeline.md), and the changes were not measured apart. In the first three runs the host withheld much CPU.

| loading | seed | `packed_s` | `working_s` | cold moves of about 1,070 | p99 pause, ms: handover, regrowth | `regrow_s` |
|---|---|---|---|---|---|---|
| lazy, disturbed | 77001 | never | never | 209 | 289, 1,636 | 4.4 |
| mixed, disturbed | 77001 | never | never | 124 | 1,169, 8,576 | 9.2 |
| lazy, disturbed | 77002 | never | never | 190 | 344, 504 | 6.0 |
| mixed | 77002 | 3.6 | 6.9 | 181 | 531, 764 | 4.6 |
| lazy | 77003 | 3.6 | 3.7 | 150 | 108, 1,469 | 3.0 |
| mixed | 77003 | 3.9 | 4.2 | 137 | 664, 304 | 4.7 |

**The handover did not get shorter, and the targets of 2 s and 30 ms are missed.** That loading set `working_s` was a wrong guess. Most threads have landed after
about 2.2 s. The cold ones are half of the bytes, and the last second or two go to a few receivers. Afterwards the borrower is served 6 to 7.5 of its 8.8 CPUs for some seconds,
with over 170 threads on each node. Both point to placement and shares.

Pauses in the regrowth fell, but those in the handover rose, and on the slowest disk all did. A preload reads nine times what this borrower will soon use, and
one node's preloads delayed the faults of the others on the same disk. So a node now skips preloads for 100 ms after any of its threads has asked for pages,
except for the first chunk of a move that waits. And since the handover gained nothing, **a move that makes room is wholly lazy again.**
The table is from before those two changes.

Eager loading was not run again. [It packed in 4.3 to 5.3 s](lazy-loading.md#eager-against-lazy), with a p99 pause of 51 ms.

## What was not built

Loading just the working set needs to know which pages a thread *reads*. Idle page tracking needs root, and this kernel lacks it. Protecting the pages
would make the worker's own reads of a thread's buffers fault. With that set, a checkpoint could keep those pages together, and an urgent move could load them in a few reads.
