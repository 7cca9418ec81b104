# Fewer wake-ups

**The problem.** `spike-cores` has an `overhead` of 0.064 to 0.072, against a target of 0.03. Runners' ticks cost 1.6% more, which counts as their tenants' work.

**The target is missed, and no gain in `overhead` has been shown.**

## The account

`perf` on three nodes of two cores with the arbiter, under a quarter of `spike-cores` with threads of 4 MB, for the 65 s around a spike of 30 s. The host was crowded, which inflates all of it.

| the nodes' and workers' own threads | % of the cores | on what |
|---|---|---|
| checkpoints, and their disk threads | 3.9 | copies 0.7, hashing 0.3, and writes of 256 KiB 0.6 |
| the sessions | 1.6 | a fifth in `sendto`, and no function of ours above 0.02 |
| Tokio's blocking threads | 1.1 | syncing logs 0.3, loading pages 0.2, and wake-ups |
| control threads | 1.0 | wake-ups |
| the links' pacer | 0.7 | a tick every 3 ms while any checkpoint is sent |
| the arbiter | 0.4 | three quarters in its ticker, at about 70 µs a tick |
| moves | 0.3 | |

Apart from checkpoints it is all wake-ups with cold caches, in six kinds of thread. No one change can halve that.

## What was changed

| change | what it gains by itself |
|---|---|
| [Checkpoints](fast-checkpoints.md) copy less, and hash with wider vectors. | About a quarter of the nodes' CPU for a large one. |
| Batches of small appends that have a replica in common share one call to it, and so one sync. | Six nodes under 900 of the aligner's threads, three runs of each in turn: 3,580, 4,890 and 3,690 writes in 15 s became 3,390, 3,300 and 3,130. The nodes' CPU, 1.3 to 1.5 s, did not change. |
| The pacer looks at a background checkpoint every 12 ms. | Not measured apart. |
| A runner's tick grows to 16 ms while its threads compute without a call. It ends before the lease or a paced worker's tokens could, and the node interrupts runners when it tightens a limit. | Interrupts fell from 500 a second to 63, for spinning threads and for ones that read the clock. The time that this saves was not measured again. |

Together, in one run of each on that quarter, `overhead` was 0.054 before and 0.055 after. The second run had a busier host and another planner, so it shows nothing either way.

## A wrong guess

That the aligner only computes. It reports its progress and looks for mail after each batch, and any such call ends the long tick. So it still has 500 interrupts a second, and the spike gains nothing by that change.

## What is left

- An idle node is woken 17 times a second, for 0.16% of a core. With one thread it is 33 times, and 0.4%.
- The arbiter's tick could be longer while no holder changes.
- A worker with threads queued need not hear its mail at once. Its runners could fetch that at their next tick, which would spare the control thread's wake-up and delay each message.
