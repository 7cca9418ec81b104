# One objective

**The problem.** [The rules](placement-by-rule.md) were tuned on `spike`, and undo one another elsewhere. `spike-heavy`, `-hot` and `-shuffle` were
never packed, and `spike-flap` moved each thread 4.6 times. An [earlier objective](one-planner.md) had never come to rest.

**What was decided.** The objective in `scheduler::planner::placement::objective` is the only planner. It hands `spike` over as quickly as the rules did, with no more moves, and packs
heavy borrowers. **It keeps P4 on random loads no better than they did, to speak of.** They are deleted,
and 0.3.0 (`16955706`) is the last commit that has them. [The third version](#the-third-version) is today's. The two before it were off by default.

## The design

A move is made when it lowers one price by more than it costs, over 20 s. It takes the place of `spread`, `balance`, `gaps`, `payoff`,
`redress`, `remedy` and `service`, and of two vetoes in `home.rs`.

| term | price |
|---|---|
| lack | Quadratic in the part of its share that a tenant would lack under the best weights, times up to 7 for its lag or for what it has lately missed. |
| machines | A quarter of the CPUs of each node that a borrower holds outside its home, and three times the cost of moving what it has there. |
| unevenness | A wall at 15% from a spread tenant's part of a node, at 30% within a home, and at 15% over a node's CPUs for all else that is due. A borrower is spread for 20 s after it was packed. |
| links | A coupled job's measured waiting, as far as one node or faster links could spare it that. To part its ranks is presumed to cost, but to gather them is not presumed to gain. |

- **A move is priced from its two nodes.** The planner keeps a division of every node that is close to the best weights, and divides those two again.
- **Work that finds a move is not counted,** so one plan orders a whole spike, and a cluster at rest costs a few hundred trials.
- **Packing and evenness are priced in moves, and not in CPUs.** In CPUs, a thread of 8 MB that is due 0.01 is hardly worth its move, and a small sleeper never is.
- **It rests** because a job's first move costs double, and because relief counts only for four times as long as a tenant has been measured to be short, while harm counts in full.
- **A large coupled job's moves are judged together,** against one pause.
- **P4 wins over packing in two ways, and `decisions` names both.** A few threads go back to a node whose ranks leave gaps. A borrower whose way back would cost it over 5% of a minute's share is not packed at all.

These are **not terms yet**: births (`admit.rs`), draining and eviction (`placement/memory.rs`), whom to suspend (`scheduler::memory`), nodes of their own for many small
coupled jobs (`exclusive.rs`), and which machines are a home and when it binds (`home.rs`). A pair of moves does make room in memory for a thread that lacks CPU.

## The first version on real processes

Each row is one run on 32 idle cores, and these are all the runs. The *draft* lacked `history.rs`, and made large warm threads wait for links.

| load | planner | seed | `net_error` | `working_s` (floor) | `regrow_s` | moves |
|---|---|---|---|---|---|---|
| `spike` | 0.3.0 | 2 | 0.048 | 2.06 | 1.96 | 2,305 |
| | objective | 2 | 0.049 | 1.98 | 2.57 | 3,581 |
| | draft | 1 | 0.072 | 3.43 | 7.82 | 4,120 |
| `spike-heavy` | 0.3.0 | 2 | 0.170 | never | never | 27 |
| | objective | 2 | **0.302** | 11.0 (3.0) | 5.45 | 52 |
| | objective | 3 | **0.270** | 6.9 (4.5) | 5.30 | 35 |
| | draft | 1 | 0.116 | never | it never shrank | 5 |
| | rules without `wait_much` | 1 | 0.147 | packed in 6 s, then undone | never | 23 |
| `cores-behind-memory` | rules, new eviction | 1 | 0.317 | | | 39 |
| | draft | 1 | 0.242 | | | 41 |
| `gang-on-slow-links` | rules with births by link; draft | 1 | 0.018; 0.014 | | | 6; 6 |

So packing works as a term, but **`spike-heavy` is packed at the price of P4.** The owner lost 135 to 151 CPU seconds waiting for peers, and 66 to 78
behind its own threads, so ranks probably came to share cores. In `spike` it made half as many moves again, and `useful_work` was 0.71 against 0.78.

These ran on eight cores of a busy machine, which at times lost 40% of them to its host. `cores-behind-memory` had 2.59 under 0.3.0, 0.60 with the new
eviction and 0.27 under the draft. `gang-on-slow-links` had 0.23, then 0.32 with births by link at a bad time, and 0.02 under the draft. `spike-heavy-small` had 0.55
under 0.3.0 and 0.40 without `wait_much` at a bad time. Later it had 0.067 without `wait_much`, and 0.051 under the draft, packed in 3.5 and 4.3 s.

The objective passed the 14 of the 19 cases in `shares/` that were run, two marked ones among them. The fault campaigns and the demo were not run with it.

## What a log of every order showed

The suspect in `spike-heavy` had been `History::efficiency`. It was the links. The first version put all of a job's waiting down to them, and ranks that swap 32 KiB in
100 ms were gathered five and six to a node of four cores. The figures in the last column are for each group of changes, which were not all measured apart.

| seen | change | effect |
|---|---|---|
| Ranks were gathered for waiting that no link caused. Their room could exceed a CPU each. | Only a node that holds the job, or faster links, can gain. Room is for the time when they all compute. | Real `spike-heavy` went from 0.30 to 0.15, with all that follows. |
| Short jobs were predicted to fill the gaps of a large coupled job, where they are never put. So the borrower seemed to lack nothing. | They are kept out of those gaps. | With the row above, the model's `-solver` went from 0.160 to 0.079, and `-shuffle` from 0.203 to 0.096. |
| An order made its job "disturbed", which widened the band, which called the order off, once a second for 100 s. | Calling off costs half a move, and not a tenth. | That loop is gone. |
| Each half-second spike packed the borrower, at times after its rival had left. | A packing that is soon undone doubles the wait for the next, and a rival must be there. | Moves for each thread in the model's `-flap` went from 7.5 to 4.2, and to 2.8 with the second part. |
| A gain was worth up to 17 CPUs for each CPU, and a pause only one. | A pause is charged at 0.3 of that worth. | At 0.75, ranks of 500 MB in one test never left a crowded node. |
| One thread went to a gap and back in every plan. | To take a machine again costs as much again as to keep it. | The borrower of one job in lockstep stays on 9 machines or fewer, where it had been on up to 16. |
| A home grew and shrank by two machines each time that the owner's demand crossed its share. | What the owner leaves of a machine changes smoothly there. | Real `spike-heavy` had changed its home 8 times, and then did so at most once. |
| A large thread went to a poor node because the good one's link was busy. Few threads never became even. | It waits for the link, and a borrower that grows back is spread. | The model's `-heavy` grows back in 5.75 s, where it never had. |

## The second version on real processes

These are all the runs, each of seed 2 on 32 cores. The versions are a few minutes apart. *Withheld* is CPU time that the VM's host kept back.

| load | planner | `contended_error` | `working_s` (floor) | `net_handover_s` | `regrow_s` | moves for each thread | remark |
|---|---|---|---|---|---|---|---|
| `spike` | rules | 0.050 | 1.82 | 44.3 | 1.81 | 1.31 | 2.1% of windows lapsed. |
| `spike-half` | first version | 0.037 | 1.51 | 1.51 | 3.16 | 1.45 | Beside the next, on 16 cores each. |
| `spike-hot` | first version | 0.054 | never (28.3) | never | never | 0.23 | |
| `spike-heavy` | first version | 0.302 | 5.35 (3.0) | never | 11.9 | 1.07 | |
| | with the links mended | 0.325 | never | never | never | 1.07 | 277 s were withheld, and its home flapped. |
| | with that mended | 0.149 | 23.8 (4.5) | 54.0 | 6.69 | 0.57 | One thread filled a gap for 20 s. |
| | the same, with `--arbiter` | 0.175 | never | never | never | 0.60 | Two threads filled gaps. |
| `spike-shuffle`, 60 s sooner | with the links mended | 0.386 | never | never | 5.33 | 1.38 | The borrower's first checkpoint ran into the cycle. The owner had 0.094. |
| `spike-flap` | with the home mended | 0.194 | | | | 3.63 | Two jobs in lockstep overlapped. |

**No placement can give `spike-heavy` its handover on that VM.** With the cluster to itself, its job of 11 ranks used 8.1 to 9.8 CPUs, and the judge never asks for less than 9.3.
At 8.1 the owner has 91% of its entitlement at best, before any rank shares a node, and `net_share_s` asks for 90% in every quarter of a second. The CPU that
the ranks leave is due to the borrower, which can have it only by staying on their machines.

`spike-hot` is left unpacked by arithmetic. It would lack four CPUs while threads of 500 MB came back over links of 1 Gbit/s, which is 8% of a minute's share.
When the model was made to pack it all the same, it missed 9.2%, and was still on five machines when the spike ended.

A trial that also prices a tenant's excess once it is in debt, which is not merged, ran three loads once each, with seed 2. Every answer was right.

| load | `contended_error` | `working_s` (floor) | `net_handover_s` | `regrow_s` | moves for each thread |
|---|---|---|---|---|---|
| `spike-hot` | 0.086 | never (16.1) | never | never | 0.41 |
| `spike-flap` | 0.226 | | | | 2.84 |
| `spike-full` | 0.246, for a small tenant that waited for memory | 5.78 (6.3) | 56.6 | 7.91 | 0.64 |

The runs of 0.3.0 beside them failed. That release refuses the field `cpus`, which the harness now sends with every submission.

## The second version on the model

| | rules | objective |
|---|---|---|
| `contended_error` in `spike`, `-heavy`, `-solver` and `-shuffle` | 0.015, 0.061, 0.035, 0.090 (`net_error`, earlier) | 0.018, 0.050, 0.094, 0.090 |
| the same in `-flap`, and moves for each thread | 0.204 | 0.152, 2.8 |
| seeds 100 to 199, which were used to try constants: misses, and moves for each thread | 44, 1.09 | 47, 0.85 |
| seeds 300 to 399, which were not | 44, 1.09 | 50, 0.88 |

Seeds 1 and 18 pass their ceilings, at 0.66 and 0.23. Of the 133 tests in `tests/fluid` it fails one: in `an_owner_of_a_batch_that_runs_down_keeps_its_share`
the owner has 83% of its share for a moment, where 85% is asked. The share cases, the fault campaigns and the demo have not been run with this version.

## What failed

| tried | result |
|---|---|
| Births by link speed, under the rules | Random seed 1 went from 0.26 to 0.70, past its ceiling of 0.55, in three forms. The cause is unknown, and 49 other seeds missed no more often. |
| The error of the way back in place of the 6 s veto, under the rules | Seeds 1, 7 and 13 passed their ceilings. Allowing all of the tolerance took `spike-hot` from 0.03 to 0.145 on the model. |
| Removing `wait_much` from the rules | `spike-heavy` still had no handover. On the model `-solver` went from 0.035 to 0.079, and `-shuffle` from 0.090 to 0.106. |
| Relief at full worth at once | Hundreds of threads moved in the first minute of `spike`, probably for dips at checkpoints. |
| One threshold for starting and for going on | A drifting forecast moved one thread in every plan. |
| Turns on a link for warm threads | The largest stayed behind, and regrowth took 5.4 s on the model, against 1.8. |
| Giving more room to ranks that use less than their due | It is still in, but `-solver` only went from 0.162 to 0.159. |
| Other values of 11 constants, each on 100 random loads | From 46 to 53 misses, against 47. Only the removal of the crowding term, or of the wait for a measured shortfall, was clearly worse. |
| Judging the way back by the departure of the greatest rival alone | Seed 17 packed a borrower into nodes that it filled, and a tenant of short jobs went from 0.08 to 0.84. |
| Leaving a home as it is while its tenant falls behind | In seed 24 the borrower stayed 39% short beside sleepers that the price had taken too lightly. |

**A wrong guess** was that two vetoes kept `spike-heavy` from being packed. It passes `can_return`. Its ranks use about 80% of their cores even alone, so
nodes that hold only ranks idle about 2.6 CPUs. A dip in their demand also seems to undo the packing for 20 s, by the rule on unforeseen shares.

## The third version

It had to pass the model's ceilings. Each miss was traced with a dump of every node's weights and use. The loads named here are `cargo xtask random SEED`, and those from 100 on have `--fit 24,16`.

| seen | change | effect, by itself unless it says otherwise |
|---|---|---|
| A light tenant took every gap. | Its excess has a price once it is in debt. | The worst of 100 loads went from 1.8 to 0.85. Seed 1 stayed at 0.67. |
| A coupled tenant that one node held up had no lag, since its waiting ranks seemed to want nothing. | Once it has been measured, its whole demand counts. | Seed 1 went from 0.67 to 0.28. |
| A crowded node cut a rank and a free thread alike, though all of the rank's job then waits. | `weights::cut` takes like parts of the tenants' shares, and most from those that can be repaid. | A first form took seed 1 from 0.67 to 0.33, and left the misses of 60 loads at 31 against 29. |
| Seed 18 idled 12% beside three packed tenants. With no packing at all it had 0.10, and a twenty-fifth of the moves. | All packings are undone for two minutes once over 5% of the cluster is measured to be idle while tenants are short. | Seed 18 went from 0.23 to 0.16, and to 0.11 once all were undone together. |
| In seed 136 a borrower was 40% short beside 20 empty nodes. The price had short jobs filling them. | Those are presumed to use a third of a node, and none that is too small for them. | With the row above, its idle part went from 0.205 to 0.034. |
| A child on a shared node got what the fit had left over, and its parent waited for it. | It has the weight for 1.5 times its tenant's pace on every node. | At 1 and 2 times, seed 5 went from 0.102 to 0.078 and 0.057. |
| Contenders that were owed CPU outweighed tenants within their shares. | Those are weighed against the contenders' real weights. | Seed 7 went from 0.10 to 0.06, together with the pace of 1.5. |
| While one rank replayed 40 s of work, its job seemed to want one CPU, and was gathered on one node. | Its demand is kept while it recovers. | Seed 20 went from 0.70 to 0.60. The rest is the replay itself. |
| A napping job moved each thread 20 times in a minute. | Each move beyond the first in a minute costs more. | With the square, seed 18's moves for each thread went from 3.9 to 2.6. It is linear now. |
| Nodes that a batch had left stood empty for a quarter of a second. | A vacancy is expected to last 40 times as long as it has, and not 10. | The owner's worst moment in the batch test went from 0.84 to 0.86. |
| An owner's thread was moved so that a borrower could be more even. | A pair of moves is made only for lack. | `no_borrower_is_moved_into_the_gaps_between_an_owners_jobs` passes again. |
| On real nodes, small coupled jobs were parted rank by rank, and weights then had nothing to trade. | They move only whole, and not again while they are halfway. | Not measured apart. |
| On real nodes, 246 threads went to where their fellows waited for a checkpoint. | A lack must have lasted 5 s before threads join 30 of their own job. | Not measured apart, and no test shows it. |
| After regrowth, memory was evened out only 1.5 s after the last move. | It waits 0.6 s. | The model's `regrow_s` for `spike` went from 3.5 to 2.6 in the two seeds of five that need it. The rules had 1.4 to 1.5 in all five. |

### On real processes

These are all the runs on 32 idle cores, one each, of seed 2 where it is not given. The build had all of the above but the rule on jobs that are halfway, and also the discount for overhead that is listed under what failed.

| load | `contended_error` | `net_handover_s` | `regrow_s` | moves for each thread | remark |
|---|---|---|---|---|---|
| `spike` | 0.053 | 1.66 | 1.93 | 1.08 | 2,277 threads were ordered to move, where 0.3.0 moved 2,305. The only lapse was at 0.6 s. `useful_work` was 0.756. |
| `spike-flap` | **0.184** | | | 3.35, over 20 spikes | The owners' ranks waited for peers. |
| `random --fit 6,8`, seeds 960410 to 960412 | 0.036, 0.046, **0.162** | | | 0.06, 1.34, 0.42 | The borrower was short while CPU was free on its own nodes. |
| `random --whole-cores --fit 8,8`, seed 960413 | **0.207** | | | 0.04 | A tenant waited for its checkpoints. The nodes were paced. |

The four random loads ran side by side, each on its own cores. A quarter-size `spike` on eight cores of a busy machine had 0.090, five later lapses, and a `regrow_s` of 3.7.
`spike-shuffle` and `spike-crash` were not run. On the model, `-shuffle`, `-solver` and `-crash` have 0.092, 0.077 and 0.023, and `-shuffle` moves 2,375 threads where the rules moved 4.

### On the model

| loads | rules | objective |
|---|---|---|
| seeds 100 to 179, which were used to try constants: misses | 38 | 42, before the last changes |
| seeds 300 to 399, which were not: misses | 51 | 47 |

So **the changes mended single loads, and hardly moved the rate.** These are the 47, by the tenant that was worst off.

| kind | loads | what was seen in those that were traced |
|---|---|---|
| short jobs and naps | 14 | On unlike nodes they are due the speed of the best, and the few such nodes are taken. |
| a light tenant's excess | 12 | It takes what ranks and spawners cannot use. Only idling would hold it back. |
| spawners | 8 | They wait for spawns and joins, or for a child on a slow node. |
| coupled jobs, in loads with a crash | 6 | One rank replays for as long as it had run since its checkpoint. |
| short jobs on a node that crashed | 2 | The lease's 2.4 s are 12% of the 20 s by which they are judged. |
| free jobs; other coupled jobs | 3; 2 | |

**The ceilings hang on luck.** Any change sends a load down another path. Seed 13 had from 0.07 to 0.51 under slight changes, mostly by which job was on the node that crashed,
and seed 1 from 0.21 to 0.68. Three constants were chosen with those seeds in view: the child's pace, the curve of `REPAYABLE_PLIANCY`, and the cost of further moves.

### What failed in it

| tried | result |
|---|---|
| Discounting the shortfall that all contenders share while no CPU is idle, which is overhead | Seed 13 went past its ceiling in all seven forms that were tried. It may still be right on real nodes, and was never measured by itself. |
| Counting a free tenant's crowded nodes when it is cut | 47 misses of 100, as without. |
| Dropping the veto on packing beside spawners | 44 misses of 80, against 42. |
| No packing at all | Seed 18 had 0.10, but seed 1 had 1.16, as the borrower took every gap. |
| Undoing the packing of a borrower that is ahead of its share | Seed 1 went to 0.68. |

## What to do next

1. Births, eviction, suspension and nodes of their own are still no terms of the price, and a veto still keeps borrowers unpacked beside spawners.
2. Short jobs are placed by crowding. The price knows whom they would hold up, and could place them.
3. `spike-flap` misses P4 for ranks on unlike nodes, and packs its borrower three times.
