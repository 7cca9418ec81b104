# Ranks go round

**The problem.** In `spike-heavy` the owner's 11 ranks used only 8.1 to 9.8 CPUs with the cluster to themselves, and the owner missed P4 by 15 to 18% whether or not the borrower was packed.
Nearly all of its loss was waiting for peers. The "10.9 natively" beside that figure is the harness's arithmetic, and had never been measured.

## Where the time went

The suspects were late wake-ups, runners that share a core, faults from tracking writes, logged messages and pacing. None was the cause.
Each rank timed its own computing. A step took as long as its slowest rank's computing, and 2 to 3 ms more, in 200 to 300.

| 500 MB a rank, on an Intel VM | the part of a step for which the mean rank computes |
|---|---|
| Tidewater, 8 ranks on two nodes of four cores | 0.78 to 0.91 |
| Open MPI on the same cores, with huge pages | 0.75 to 0.84 |
| Plain threads and a barrier, each pinned | 0.84 |

A virtual core's speed changes by a fifth within a step or two, with the same thread and the same memory. The likely cause is its sibling on the host, which a guest cannot see.

## What was chosen

While a node has a worker with long steps, its arbiter moves every holder on to the next core about every 20 ms. Each rank then has the node's mean speed.

| plain threads, steps alternating | pinned: ms, part busy | moved on every 16 ms, within fours |
|---|---|---|
| 12 cores of an idle AMD VM | 161, 0.84 | 139, 0.96 |
| 8 cores of a busy Intel VM | 275, 0.77 | 231, 0.93 |

| Tidewater on that Intel VM, two nodes of four cores | ranks stay: ms, part busy | ranks go round |
|---|---|---|
| 8 ranks of 50 MB, four runs of each in turn | 217 to 237, mean 228; 0.84 | 200 to 221, mean 212; 0.88 |
| 7 ranks of 500 MB, one run of each | 208; 0.90 | **201; 0.88** |
| 5 such ranks beside a borrower, one run of each | **178**; 0.87 | **211**; 0.88 |

The last two rows were half a minute apart, and the host's speed changes by more than their differences. They show no gain. The product gains less than plain threads do.
Ranks of 500 MB on one node still differ by 5%, perhaps by their memory, and a rotation was once seen to stand still for 100 ms.

In [`spike-heavy`](heavy-handovers.md#every-run), on an idle AMD VM, the owner's 16 ranks used about 14.2 and 13.0 CPUs in two runs, against 12.0 in the run between them, where they did not go round.
Its 11 ranks used 9.4 and 9.6 alone, against 8.2 to 8.8 in three runs without. P4 was still missed.

| option | verdict |
|---|---|
| A worker swaps its threads among its own runners | It needs no arbiter. But a rank that is alone on a borrower's node has nobody to swap with. Not built. |
| Five ranks on four cores, so that they take turns anyway | By arithmetic it holds the job to 0.8 on a quiet host too. Not built. |
| Spinning, as Open MPI does | It hides the wait, and makes no step shorter. |
| **The arbiter moves all holders** | Chosen. It reaches every core, whoever has it. |

**What it costs.** Every busy thread on that node fills its core's own caches again 50 times a second, the borrower's too. That is put at 1%, and was not measured.
On a machine whose cores are all alike it buys nothing. Holders stay among the cores that share a last cache, so none loses that or its memory's locality.
The node requires grants even when the cores are enough, so it does not rotate while a busy worker waits over 50 times in a second of CPU. Nodes that pace do not rotate at all.
