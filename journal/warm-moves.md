# Warm moves: the disk becomes the bottleneck

**Problem.** The wire bounds a cold handover. A thread whose destination holds its checkpoint need send only what
changed, so the rest comes off the destination's disk. The guess was that this makes the wire irrelevant.

## First design: everything that the checkpoint has comes from the disk

The offer names the unchanged pages. The destination loads them before it accepts, and the source then treats them
as already delivered, so a warm move is an ordinary pre-copy with a head start. A page that cannot be read is sent.
The source keeps its copy of the checkpoint, so the way back is warm too.

But one virtual disk here reads 1.3 to 2.1 GB/s in all, and a third of that to a single reader on a busy machine.
The links then stand idle: at 10 Gbit/s a warm move was *slower* than the 1.68 s that a cold one needs.

## Second design (chosen): whichever is free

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

## What it costs

Nothing in memory, and no copy beyond the two that P2 needs anyway: the retreat only chooses *where* the second one
lies. When the retreat changes, threads whose second copy moves are written in full once. Background checkpoints
stand aside for up to 15 s while threads are moving, since they use the same disks.
