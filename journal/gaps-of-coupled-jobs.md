# Placement beside jobs that wait

**The problem.** With [placement by rule](placement-by-rule.md), `share-solver` was 15 to 19% out on real processes, with 13% of the
CPU idle. On the model, `spike-solver` was 19% out, `spike-shuffle` 12% and `spike-flap` 24%. A log of every order, and of each node's
layout in each second, showed these causes.

- A packed borrower left its rivals' nodes with nothing to run between their steps. The loss fell mostly on the borrower.
- A coupled job that fell behind was due more, so more of its nodes looked overloaded. Its ranks moved one at a time, each move paused
  the whole job, and it fell further behind.
- A borrower whose threads all waited in `checkpoint()` was taken for a coupled job. That caused 500 of the 1,629 moves in a `spike-half`.
- At a spike's end the owner's last job filled one node for a second, and all 152 of the borrower's threads left that node and came back.

**What was chosen.** Each row adds to those above it. These are `net_error` on the model with seed 1, and the misses among 120 random loads
(seeds 80000 to 80059 with `--fit 24,16`, with and without `--whole-cores`). The same loads were used to find the faults.

| change | `-solver` | `-shuffle` | `-flap` | misses |
|---|---|---|---|---|
| none | 0.190 | 0.116 | 0.239 | 64 |
| A few threads that only compute stay on each node with gaps (`gaps.rs`). | 0.231 | 0.213 | 0.218 | 63 |
| A large coupled job's moves are made together, and only if they win back its pause in 10 s (`payoff.rs`). | 0.108 | 0.079 | 0.202 | 62 |
| Nobody is packed while much of the cluster is due to ranks that wait over a fifth of the time. | 0.057 | 0.067 | 0.141 | 58 |
| Measured work is trusted after 1.5 s and not 6, and rank 0 starts on the roomiest node. | 0.038 | 0.083 | 0.133 | 54 |
| A packing that keeps being undone waits longer each time, and more tenants are spread. | 0.038 | 0.083 | 0.132 | 50 |
| A large job is placed as if short jobs were not there. | 0.044 | 0.097 | 0.139 | 54 |
| [A waiting rank keeps its weight](bugs/waiting-rank-loses-its-weight.md), and a starved thread may move into the last tenth of memory. | | | | 49 |

The first change halved the idle CPU and made the errors worse, since the borrower now took what the paused ranks left. Differences of a few
misses are noise: any change moves single loads both ways.

The third has a price. Beside an uneven solver the borrower gives up its CPU at once, but keeps its machines until their memory is needed,
so `spike-solver` and `spike-shuffle` have no `handover_s`. Packing there broke P4, which is a promise.

**Cold packing.** The machines that a borrower shares took fewer threads than the others, so one link carried most of them. They now take
alike where copying is slow. On the model that took `spike-heavy` from 7.9 s to 3.6, with a floor of 3.0, and `spike-cold` from 15.2 to 12.7.
On the way back, large threads take turns on a link, so the first reach idle CPUs sooner. That took `spike-heavy`'s error from 0.080 to 0.060.

## What failed

| tried | result |
|---|---|
| Filling a gap as soon as one node had idled for half a second | A node that returned after a crash unpacked the borrower, and `spike-crash` had no handover. The loss must be 7% of what contenders are due. |
| Unpacking whenever ranks seemed to wait much | Estimates dip after each pause, and 1,070 threads moved five times. It must last for 5 s. |
| Never moving ranks to idle CPUs | A node that a job had avoided at its start stayed half empty. |
| Leaving a few nodes free of ranks, for short jobs | `-shuffle` went from 0.097 to 0.072, but `-solver` from 0.044 to 0.087. It was taken out. |
| Packing the hot threads of `spike-hot` | The owner's threads had filled the home's memory, and the error was 0.167. With those moved out it was packed in 51 s, against a floor of 30, and the error was 0.151: seven threads must return at 4.3 s each. The commit "Try packing hot threads" has that. |

**What is left.** In the worst random loads a light tenant has the only threads that never wait, and takes every gap that dozens of others
leave. Those others lose little. Only idling that CPU would keep it within its share.

## On real processes

`share-solver` went from 0.19 to 0.070, and from 421 moves to 3 at most, in one run each. `spike-solver` had 0.109, and its worst tenant ran short jobs.
`spike-heavy` had 0.171 with cgroups. Its ranks seemed to wait a quarter of the time, which probably undid the packing.

`share-fifty` did not depend on placement: with no move at all it had 0.15 to 0.22. Workers that started together were each given the whole node, so the
nodes served 5.6 CPUs of 4 in the first second. Counting on a starting worker to want CPU cut a light tenant's excess from 0.33 to 0.14 CPU seconds.
