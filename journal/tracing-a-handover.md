# Tracing a handover

**The problem.** `spike` had a `net_handover_s` of 3.3 to 4.9 against a target of 2, and `spike-cores` once took 22 s to grow back. The causes had only been guessed.
So each plan, each step of each move, each fault and the reason for each checkpoint were logged at full size, beside the kernel's CPU times.

## The timeline of `spike`

One run each, on an idle VM of 32 cores. The first is 4794350c, with the spike cut to 30 s.

| seconds after the spike | before | after |
|---|---|---|
| the orders reach the nodes, after 0.25 s to confirm the demand | 0.32 | 0.31 |
| a tenth, half and all of the threads have landed | 0.66, 1.21, 1.75 | 0.62, 1.07, 1.52 |
| `packed_s` | 1.87 | 1.67 |
| the nodes' own CPUs from 2.25 to 3.5 s | 4.7 to 7.7 | 1.1 to 2.9 |
| `working_s` | 2.92 | 1.82 |
| the moved threads fault | 6 to 12 | 6 to 20 |

The changed pages are 790 MB, which seven links carry in 0.95 s. So the floor of this design is about 1.3 s.

## Causes

| cause | remedy | what it gained by itself |
|---|---|---|
| Every job of the owner still checkpointed after 2 s, though it [joined by its birth](job-recovery.md#choosing-while-the-job-runs). The first rank to hear of the change asks for an ack, and one that had not heard took that for an urgent request. | Such a request is ignored. It is repeated until it draws the ack. | From 2 to 5 s, 160 MiB were replicated, not 900. `working_s` came 0.15 s after `packed_s`, not 1.05. |
| Checkpoints lay by the CPUs that each machine would give. In `spike-cores` four links carried everything. | The fewest machines that hold the share take alike, and one that holds many copies is not given up for a slight excess. | In `spike-half` all but one thread had landed after 1.17 s, not 1.70. See also the model, below. |
| Large threads were counted twice among the warm ones, so each node sent one or two others cold. | They are counted once. | With the last, 0 cold moves of 1,063, not 26. |
| A large thread's checkpoint never followed it: the check ran before the node knew its holders. After the spike it returned to its old node, and was moved again cold. | The check waits for the holders. | That move ended `regrow_s`, at 4.8 in two runs. Two runs without it had 2.0. |
| As the owner's jobs ended, their share seemed for a moment to fall on the borrower's machines. 443 threads were sent about its home, 0.3 s before the regrowth, and 140 moves were cold. | A packed borrower moves only once its node has been crowded for a while. | See below. |
| A job of one second kept the owner's jobs off a machine. The borrower's last thread stayed there for 1.7 s, to use it. | Short jobs are overlooked on the machines that a warm borrower leaves. | That thread set `packed_s` in two runs of `spike-half`. On the model, the worst `working_s` went from 2.05 to 1.85. |
| In a regrowth each thread faulted and let the next begin, until all queued for the disk. | None begins while two for each runner wait for pages. | On a crowded disk, a p99 pause of 3.7 s, not 5.9, in one run each. The others wait for a turn instead, which is no pause. |

Two suspects were wrong guesses: waiting for a turn, and skipping the preload, cost the handover nothing. No moved thread faults until it is over.

## The layout, on the model

Median and worst, of 60 seeds before and 32 after. The model has none of the nodes' changes.

| | `working_s` before | after | `regrow_s` before | after |
|---|---|---|---|---|
| `spike` | 1.85, 2.85 | 1.65, 2.05 | 1.75, 5.3 | 1.5, 1.65 |
| `spike-cores` | 2.6, 4.9 | 2.15, 2.3 | 2.5, 4.25 | 2.0, 2.25 |

Of 120 random loads, 63 missed P4, and 62 before. The price is that threads on the machines which the borrower shares run slower than its others.

## `spike-cores`

| | 4794350c | without the rule on crowding | with a first form of it |
|---|---|---|---|
| `working_s` | 4.0 | 2.5 | 2.2 |
| `regrow_s` | 2.8 | 10.0 | 2.6 |
| `net_error` | 0.078 | 0.080 | 0.134 |
| `net_lapses` | 0.036 | 0.041 | 0.14 |
| `pause_p99_ms` | 280 | 140 | 8,050 |

In the last, the host withheld a core on average, and its disk was slow. The long pauses are waits for that disk in the regrowth, and came with few cold moves.
The shuffle needs a plan to fall among the owner's cancellations, so only some runs have it. That it caused the regrowth of 22 s is inferred.

## What failed

- **Leaving only the ended jobs out of a node's load.** That was the first form. The few jobs that remained then seemed to be due the whole share, and 211 threads were still ordered about,
  though nearly all were called back in time. The final form has not run at full size, and no story on the model reproduced either shuffle.
- **Overlooking short jobs beside any borrower.** One with no checkpoints chooses its home anew for each job that is placed, and more of the owner's threads had to move: 21 against 17, over eight draws.

## Not done

On a slow disk the regrowth's pauses are still seconds. A thread's first turn reads about 200 scattered pages.
The two commits that [short jobs could save](dips-in-a-handover.md#short-jobs) were left, since `net_error` was 0.042 without that.
