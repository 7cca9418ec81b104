# The owner's late lapses

**The problem.** `net_handover_s` was 40 to 57 s in many runs of `spike` and `spike-cores` whose borrower was packed in 2 s. One late window of 250 ms, with under 90% of the owner's share, decides it.

**What was found.** No one event takes a tenth. A lapse is a small loss or two on top of a share that is a few percent short already. So each summary now lists the last lapses, with what else went on in them.

The runs below are `spike-half` and `spike-cores-half` with the real shots, a borrower of 0.5 MB threads, and the spike 10 s after the start. They used the objective and seed 1, on 16 cores of a crowded machine.

| what | takes from the owner | seen |
|---|---|---|
| The nodes' own work, on whole cores | 3%, always | all runs on whole cores |
| Shots that are split between a crowded node and the borrower's nodes | 3 to 4%, always. Weights hold such ranks to their tenant's mean pace, so nothing there can repay the owner. | The runs with lapses in 11 and 13% of their windows rested at about 93%, and those with none or one at 96 to 98%. The cause is inferred from where their ranks were. |
| A short job on a node that is the owner's alone | 6% each, until the weights make it up about 0.4 s later | Both late lapses of the paced run, and the one lapse of a run on whole cores, had two to four short jobs alive. |
| A shot's timed checkpoint | up to 6%: its 33 MB cost the nodes about a CPU for 0.3 s | Half of the last six lapses in one bad run, and two in the other |
| A shot that ends, if it was alone on its node | that node, for about 0.2 s | one of the last six in each bad run |

By reading, the second row feeds the third. A short job shuns the nodes of a split job, so it is pushed off the shared nodes, where weights would divide the loss at once.

## Wrong guesses

- **The shots end together.** They do not, since nodes give like jobs unlike weights and hold unlike numbers of them. Twenty-four starts would cost the nodes 0.1 CPU seconds, and the lapse that began this search had ten times that.
- **It is all the checkpoints.** The recorded lapses lay between 40 and 57 s, and a job's first timed checkpoint comes between 42 and 60 s. But a last lapse is late by its nature. On paced nodes of 0.75 CPUs with no short jobs, checkpoints made no lapse at all.
- **The model would show them.** Four seeds of `spike` had none.

## What changed

Timed checkpoints come in steps of a thirty-second of the period. The steps were counted from a node's first use of them, so they were the same for all its jobs, and nearly the same on all nodes.
And each rank drew its own time, though the first to come due has a coupled job saved whole. By arithmetic, up to 40% of the shots that began together fell into one step.

Now each job on each node has steps of its own, and a job that is saved in cuts has one draw. It costs nothing, since a batch never held two jobs.

**Its gain has not been shown.** These are all the runs, in turn. The layouts differed more than the builds did.

| on whole cores | before | after |
|---|---|---|
| `net_handover_s` | 56.5, 43.2 | 2.8, 58.5 |
| `net_lapses` | 0.130, 0.002 | 0.000, 0.107 |

With 12 shots on paced nodes of 0.75 CPUs, the nodes' own CPUs peaked at 1.5 before and 1.85 after, in one run each.

Since then the planner moves small coupled jobs only whole. With both changes, one full `spike` on an idle machine (seed 2) had a `net_handover_s` of 1.66, and no lapse after its first second. That seed had given 44.3 under the rules.
One run cannot say which change did that, or that it will hold.
