# A last rule that goes by measured shares

**The problem.** An independent tester showed plain loads in which a tenant was 27 to 77% short for good. `tidewater share` showed each
shortfall, and nothing acted on it. [The rules](placement-by-rule.md) go by stand-ins, such as counts of threads, a job's class or a fixed
time, and each has exemptions.

**What was chosen.** One more rule runs after the others, in three parts.

- `service.rs` predicts what tenants would lack under the best weights. Tenants within their shares are served first, then coupled jobs at
  the pace of their slowest nodes, and the rest is a maximum flow. It is exact, so two layouts can be compared with no noise.
- `remedy.rs` searches greedily for up to eight moves or pairs of moves, with bounded work. A pair is an exchange, or makes room.
- `redress.rs` searches twice a second while a tenant is over 3% off its entitlement. Each job adds up what tenants lose because it is not moved,
  and is moved once that passes the cost. The other rules then move it only if the prediction improves.

Unlike [the first planner's search](one-planner.md), it is silent while shares hold, and its objective is zero for every fair layout. So it comes to rest.

## Options

| option | why not |
|---|---|
| Judging moves with `weights::fit` | Not built. Its multipliers converge slowly when a target cannot be met, which is just the case at hand. |
| Remembering one proposal and adding up its gain | Not built. The older rules kept moving a lone thread, which would have voided each proposal. |
| Acting sooner, or on smaller gains | A third of the patience, and also 0.4 of the least gain, changed the misses among 200 random loads from 90 to 91 and 92. |
| Searching even while shares hold | 91 of those missed. |

`relieve` and `fill` were kept. They move hundreds of threads in one plan, and this rule a few.

## What real processes added

- A rank that was sent to one node landed on another, so the job ended with four ranks beside two. Its node had given it to the quicker of two
  destinations, as it does with threads that use no CPU, and a stalled rank uses none. This rule's orders are now exact.
- The estimate of a stalled coupled job's demand fell from 4.9 CPUs to 1.9 in 25 s, until it was no longer owed anything. While its tenant
  has under half of its due and one of its nodes has a queue, the estimate now changes only over a minute.

## On the model

Of 200 steady loads that start on one node, and for which a fair placement is known to exist, 5 miss P4 or never rest without the rule, and none with it.

Random loads, whose jobs come and go, gain nothing. These are seeds 7000 to 7099.

| | `--fit 6,8`, before | after | `--fit 24,16`, before | after |
|---|---|---|---|---|
| missed P4 | 44 | 41 | 45 | 49 |
| median `fair_error` | 0.078 | 0.068 | 0.090 | 0.098 |
| median `moves_per_thread` | 0.61 | 0.62 | 0.97 | 0.97 |

Five of the misses were looked into. In three, short jobs and children crowd the few large nodes or start on small ones, and end before a move could help.
In one a thread that naps for 1.8 s lies on too small a node, and in one three threads of 270 MiB share a link to a node that has returned.
The largest errors are those of a light tenant that takes what such jobs leave.

## The spike

`cargo xtask bench spike` ran on 32 cores, with 8d25f939 and the new build in turn. The new build has many other fixes too. In the fifth pair the host was busy, and both missed P4.

| | 8d25f939 | 3d074238, then 91769c37 for the last three |
|---|---|---|
| `net_handover_s` | 1.77, 1.82, 1.92, 1.87, never, 1.88 | 1.87, 8.8, 1.77, 44, 52, 1.72 |
| `regrow_s` | 2.08, 1.97, 2.02, 2.11, 8.9, 2.02 | never, 1.96, 1.77, 1.93, 11, 5.9 |
| `net_error` | 0.076, 0.055, 0.079, 0.055, 0.246, 0.058 | 0.073, 0.060, 0.049, 0.067, 0.099, 0.060 |
| `moves_per_thread` | 1.09, 1.13, 1.09, 1.10, 1.12, 1.08 | 1.07, 1.09, 1.08, 1.10, 1.12, 1.16 |

In the first run the borrower was back on all nodes, but never evenly. On the model that happens to a job that this rule has once moved, since spreading it
gains no tenant anything. So a change of borrowers now frees every job. The same seed, 4031899343, then regrew in the fourth run.

Two late lapses of the owner and one slow regrowth, on a quiet host, were not traced. 8d25f939 has had such lapses in other runs, but had none here, so this rule may be their cause.

A spike of a quarter of that size then ran three times under a848b963, with every order logged. This rule gave none. The owner still had its last lapse after 22.8, 43.7 and 0.75 s, so
such lapses do not need it. (In the first two the bystanders did not run, by a mistake in that scenario.) Other rules may now move a job that it has moved whenever no tenant loses by that, so it cannot hold up a regrowth.

The full spike then ran again in turn, after [more changes](random-loads.md), with the seeds 4031899343, 1285194872 and 1347696646. In the second pair the host withheld 40 to 50 CPU seconds from each run, and in the others under 5.

| | 8d25f939 | 52b4fc14 |
|---|---|---|
| `net_handover_s` | 2.16, 1.87, 1.87 | 1.92, 56, 1.73 |
| `regrow_s` | 2.17, 2.07, 1.97 | 2.02, 2.21, 1.82 |
| `net_error` | 0.061, 0.055, 0.065 | 0.054, 0.084, 0.056 |
| `useful_work` | 0.802, 0.781, 0.797 | 0.848, 0.747, 0.836 |
| `moves_per_thread` | 1.08, 1.08, 1.09 | 1.11, 1.12, 1.09 |
| threads moved in the spike after its first 3 s | 45, 36, 46 | 82, 107, 56 |

No regrowth was slow. But there was one more late lapse, and nearly twice as many threads move once the borrower is packed.

### Which rule moves them

Six more runs in turn logged every order, with the seeds 1285194872 to 1285194874. The scenario was `spike-early` with threads of half the size, on an idle VM of 32 cores.

| | 8d25f939 | the planner of 4091b960 |
|---|---|---|
| `net_handover_s` | 44, 1.56, 42 | 1.36, 1.37, 1.41 |
| `net_error` | 0.049, 0.041, 0.059 | 0.054, 0.056, 0.052 |
| threads moved in the spike after its first 3 s | 74, 66, 47 | 34, 81, 82 |
| of those, by this rule | | 0, 0, 4 |

In this variant the late lapses were the release's. All the other moves are by the old rule that evens out what threads are due, and all are the owner's. Most come from 33 s on,
when its shots end and are replaced. Both late lapses fell in that time. On the model, 16 seeds had 268 such moves, and 259 with this rule and the later changes to weights and placing turned off.

On four nodes this rule does make about half of the owner's moves. Some gain little, since any tenant that is 3% off sets the least gain, even one of short jobs that no move can help. Leaving such
tenants out was tried, and not kept: the rule moved 4 and 7 threads where it had moved 6 and 3, and two more of the model's 21 seeds passed their ceilings.
All five of those small runs had late lapses, and regrew after 7 s or not at all. They were not compared with 8d25f939.

The full spike then ran in turn once more, with the three earlier seeds. The host withheld 93 and 241 CPU seconds from the first pair, and at most 8 from the other runs.

| | 8d25f939 | e25c96d7 |
|---|---|---|
| `net_handover_s` | 1.92, 1.82, 1.92 | 52, 1.82, 40 |
| `net_lapses` | 0.016, 0.018, 0.021 | 0.064, 0.013, 0.016 |
| `regrow_s` | 2.12, 1.92, 1.87 | 2.13, 2.33, 1.93 |
| `fair_error` | 0.062, 0.074, 0.069 | 0.101, 0.060, 0.073 |
| `useful_work` | 0.826, 0.887, 0.880 | 0.791, 0.783, 0.822 |
| threads moved in the spike after its first 3 s | 41, 36, 54 | 134, 53, 137 |
| this rule's orders in the whole run | | 0, 0, 2 |

**So the regression is real at full size, and is not fixed.** This rule's orders are not its cause, so undoing it would not help. The extra moves first showed after 301b70b2, which has two suspects: the far greater weight of a tenant that is owed
(`haste`, in `weights.rs`), and the veto on evening out while weights are failing (`keep_if_harmless`, in `balance.rs`). On the model only the first changes the count of moves. Neither was tried alone on real processes.
