# Warm moves: the disk becomes the bottleneck

All three designs here load every page before the thread runs. [Lazy loading](lazy-loading.md) has replaced them.

**Problem.** The wire bounds a cold handover. A thread whose destination holds its checkpoint need send only what
changed, so the rest comes off the destination's disk. The guess was that this makes the wire irrelevant.

## First design: everything that the checkpoint has comes from the disk

The offer names the unchanged pages. The destination loads them before it accepts, and the source then treats them
as already delivered, so a warm move is an ordinary pre-copy with a head start. A page that cannot be read is sent.
The source keeps its copy of the checkpoint, so the way back is warm too.

But one virtual disk here reads 1.3 to 2.1 GB/s in all, and a third of that to a single reader on a busy machine.
The links then stand idle: at 10 Gbit/s a warm move was *slower* than the 1.68 s that a cold one needs.

## Second design: whichever is free, thread by thread

A lane keeps 32 MiB of loads outstanding at the destination. If it has had nothing to send for 10 ms, it takes the
smallest thread in its window and sends that one whole. With a fast disk that hardly happens; with a slow one both
run flat out. It needs no estimate of either's speed.

`cargo xtask bench micro-warm`, 250 threads of 8 MiB between two nodes, three alternating runs on a very busy
machine whose disk others were using. Seconds, and the part of the bytes that crossed the link:

| link | floor | disk only | whichever is free |
|---|---|---|---|
| 1 Gbit/s | 16.8 | 5.5, 6.7, 5.6 | 4.6, 3.8, 5.0 (17 to 24%) |
| 10 Gbit/s | 1.68 | 2.8, 3.0, 3.0 | 1.2, 3.1, 1.3 (52 to 61%) |

A lower-priority lane for cold threads was considered first and dropped on paper: a thread's last pages would then
cross at low priority while it is frozen.

## Third design (chosen): whichever is free, page by page

The trace of a full `spike` showed 9.3 GiB displaced in 4.7 s, of which the disk gave only 1.4 GB/s. The links
carried a third, much of it as whole threads. Three things seemed to hold it back:

- A lane that was sending a whole thread, at a sixth of a link, made no offers meanwhile. A large thread filled the
  window, so the "smallest" one beside it might be the second largest of all, and take seconds.
- The store allowed one read in flight whenever reads took over 0.5 ms, which on a shared disk is always. The disk
  then idled while each reader woke the next.
- Each lane had one reader, so those with a large thread ended last: at 5.2 s, against 3.3 for the rest.

Now the destination accepts at once, and its disk works up through each thread's unchanged pages. A link with
nothing else to do works *down* through those of the thread that the disk would reach last. They meet wherever they
meet. A *ceiling* at the destination keeps the disk from overwriting what the link has brought, which may be newer.
Four reads may always be in flight, and a large thread has three readers.

Choosing for each thread from measured rates was dropped on paper: a lane's part of either changes whenever another
lane starts or ends, and a wrong choice for a large thread cannot be taken back.

`cargo xtask bench micro-wave`: 400 busy threads (3.1 GB, a tenth of it hot) from four nodes to two. Three seeds, old
and new in turn, on an idle 8-core VM whose disk was capped at 750 MiB/s, a third of the large machine's for a third
of the destinations. Seconds, and the part of the bytes that crossed the links:

| link | thread by thread | page by page | disk and links flat out |
|---|---|---|---|
| 1 Gbit/s | 3.56, 4.91, 4.82 (22 to 27%) | **3.51, 3.43, 3.50** (22 to 23%) | 3.2 |
| 10 Gbit/s | 2.15, 2.07, 2.06 (51 to 55%) | **1.58, 1.55, 1.63** (64 to 68%) | 1.05 |

With the disk uncapped (3.6 GB/s) one run of each took 2.21 and 2.01 s at 1 Gbit/s: the link then carries little but
the changed pages, which take 1.5 s. The price is in pauses, since the links are now always full. For threads up to
8 MiB the p99 went from 36 to 52 ms in one pair of runs.

**The full `spike` did not gain, and still misses its aim.** One run, with a changed planner too, had the borrower packed after
6.2 s against a floor of 12.9 and an aim of 5.0: 0.48 of the floor, where it had been 0.52. The destinations' links were full
throughout, but the disk gave only about 1.1 GB/s, and every destination took about 320 MB/s, so the one that was sent most
(1.7 GB, against 1.1 for the least) ended last. The machine had no idle core, and its disk was also syncing every node's log and the catalog. Which of
those bounds the reads has not been measured. Evening out the destinations' bytes would save up to a second.

A second attack, on the cost of a byte, was not kept: reads of 512 KiB instead of 256, and a receiver that is woken for 48 KiB
at a time (`SO_RCVLOWAT`). In three alternating runs of the whole benchmark, uncapped, the kernel used 4 to 13% less CPU, but the warm
wave at 1 Gbit/s took 2.11, 1.90 and 2.27 s against 1.98, 1.90 and 2.07, and nothing was steadily faster at 10.

**Wrong guesses.**

- *Checkpoint writes compete with the handover.* In that trace 6 MiB were replicated during it.
- *The way back is cold.* Threads that went back where they came from sent 10 to 15% of their size. What made
  `regrow_s` long was the order of events: the planner regrew in two waves 5 to 12 s apart, and sent threads to
  nodes that they had never been on.
- *Fewer copies would help.* In a profile of the wave, `memmove` is 5% of the nodes' time, and checksums as much.
  Waking other threads is more, and nothing is above a tenth.

The larger reads and rarer wake-ups were taken up later, for the CPU that they save, and the link no longer helps a destination that is short of it: see [what a move costs](cost-of-a-move.md).

## What it costs

Nothing in memory, and no copy beyond the two that P2 needs anyway: the retreat only chooses *where* the second one
lies. When the retreat changes, threads whose second copy moves are written in full once. Background checkpoints
stand aside for up to 15 s while threads are moving, since they use the same disks.
