# A borrower whose threads take seconds to move

*The planner that this entry describes has been [replaced](one-planner.md).*

In `spike-hot` each of the borrower's threads is 500 MB, rewritten far faster than its link carries, and costs 4 s to move. P4 was not kept:
`share_error` was 0.13 to 0.29. Each row is one run on 32 cores, with the changes of the rows above it.

| change | `share_error` | `handover_s` (`floor_s`) | GiB moved |
|---|---|---|---|
| before | 0.158 | 30.9 (10.7) | 19.7 |
| the borrower keeps its spare machine; a spinning rank counts as wanting its CPU | 0.194 | 7.4 (6.7) | 13.4 |
| jobs that run free move first, and keep their tenant from being taken for one in lockstep | 0.145 | 24.4 (16.2) | 11.3 |
| it is never spread wide for being volatile | 0.132 | 24.7 (16.2) | 9.6 |
| it is paid beforehand; a nearly full node takes few new threads; growing fills CPUs first | 0.092 | 29.2 (16.2) | 6.0 |
| stragglers are hurried; every source sends at once | 0.091 | 19.3 (16.2) | 8.4 |
| nodes that are a third full take few new threads too | **0.52** | never | 8.7 |
| a waiting thread no longer counts on a slow move | 0.107 | 19.3 (16.2) | 7.8 |
| no second wave; nodes that are a quarter full take few new threads | 0.102, 0.087 | 20.0, 33.2 (16.2) | 8.0 |
| a new thread takes an idle CPU before a borrower's | 0.109 | 19.1 (16.2) | 9.2 |

**The scenario had not been testing what it says.** In the first two rows the 2 GB thread was evicted *before* the spike, to make room for a
thread that had just been ordered away itself. That is why their floors are lower. Room is now made with one new job at a time, the emptiest first.

## No scheduler can grow it back in time

From two machines it needs five more CPUs, one for each thread that arrives, at two threads in 4 s. That loses 36 CPU-seconds, and the
minute that ends there is worth about 300. Post-copy does not help, since such a thread then runs at the speed of the link. So:

- **It keeps the spare machine that a handover allows**, even beside a large job. That is two more CPUs at once, a third sender, and a third fewer bytes each way.
- **It is paid beforehand.** Its debts are reckoned against 107% of its share while it is shrunk.
- **The first wave moves only as many threads as there are idle CPUs**, from all sources, and those of jobs that wait for nobody. Before, a wave that
  evened out all threads spent its first turns on moves that gained nothing, and stopped the job in lockstep with each. A second wave to even
  them out was kept for a while. It left nodes with only threads in lockstep, idle half the time, and caused the 0.107. It is gone.

## The owner waited for memory

Nobody knows how large new threads will be, so 37 went to a node with room for 6. The rest of the job waited for them at a barrier, for 5 s.
The borrower used the idle CPUs, and paid them back just before its own lean time, which put one minute out twice.

- A node that is a quarter full now takes only its part, by free memory, of a job with many threads for each CPU.
- The last threads were filling their heaps on 0.1 CPUs, since the planner presumed all the others busy. Those that are really awake now have the share.
- In the fifth row that barrier outlasted the presumption, the shrink was called off, and the 2 GB thread stayed. It now lasts 3 s after the last wait.
- The 0.52 was an old bug. One thread lacked 58 MB on the node that the 2 GB thread was leaving, and the planner counted on that move to
  free 62 MB within half a second, for 30 s. It now counts on other moves only for the first half second.

## What is left

**P4 is still not reliably kept here.** The wire alone costs the borrower about 0.06, and the owner is 0.09 out too, so there is nobody to take the rest from.
The model gives 0.04, since its programs have no barrier. On real nodes the borrower still gains 12 CPU-seconds while the owner's threads wait for
the last to fill its heap, and repaying those cancels most of its payment in advance. Untried: forgiving CPU that an owner left idle, and starting
back while the owner's job is winding down.

A thread that moves still stalls for 3 to 4 s, and the borrower gets its CPUs back but not an even spread.
