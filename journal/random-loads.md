# What random loads still miss

**The problem.** After [the last rule](redress.md), about 40% of random loads missed P4 on the model, and more on real processes.

## Trials on the model

These are 450 loads: `cargo xtask random 7000..7150` with `--fit 6,8`, with `--fit 24,16`, and with that and `--whole-cores`. A few misses either way are noise.

| change, by itself | misses | mean of the worst shortfall | kept |
|---|---|---|---|
| none | 190 | 0.118 | |
| The search moves all of a coupled job's ranks on a node | 191 | 0.117 | yes |
| It moves free threads that have just been moved | 189 | 0.115 | yes |
| It counts earlier moves against a job linearly, and not squared | 186 | 0.117 | yes |
| It may fill 94% of a node's memory | 190 | 0.118 | |
| It tries four times as many pairs; or short tenants' first | 189, 189 | 0.118, 0.119 | |
| It ignores a job's earlier pauses | 193 | 0.117 | |
| Evening out loads is vetoed if tenants would lose | 183 | 0.114 | while weights are failing |
| The same for relieving free threads; or coupled ones | 191, 190 | 0.117, 0.117 | |
| Large coupled jobs are left to the search | 188 | 0.120 | |
| No narrow band while weights are failing | 189 | 0.118 | |
| A new thread shuns those that cannot be repaid more than those that can | 189 | 0.114 | yes |
| A tenant within its share weighs more while it is owed | 187 | 0.114 | yes |
| A contender whose threads wait weighs far more while it is owed | 182 | 0.114 | yes |

Most of the kept ones together gave 181, and with [gathering](bugs/parted-job-stays-parted.md) 178. Never packing took that to 167, and halved the moves, but a borrower must shrink.
With all that was kept, 166 miss. **On 300 loads that were not used for choosing (9000 to 9099), misses fell only from 128 to 122.**

Packing tenants of under eight threads made `peers-slurm` free its four nodes, in 5.3 s. But its useful work fell from 0.92 to 0.80, which is below killing and requeueing, and 171 loads missed. It was not kept.

## Real processes

Each is one `cargo xtask bench random --seed SEED --fit 6,8`, on 8 cores of a machine whose other cores were overloaded.

| seed | `net_error` at a848b963 | with most changes | who was short |
|---|---|---|---|
| 81001, 81007, 81009, 81011 | 0.067, 0.019, 0.057, 0.094 | | |
| 81002 | 0.385, 0.258 | | Short children, through three crashes |
| 81003 | 1.04 | | Short jobs and children of 14 tenants on 1.7 CPUs, by up to 0.37. A light tenant took what they left. |
| 81004 | 0.332 | 0.351 | Four tenants that all need the five larger of 12 nodes |
| 81005 | none | | The machine ran out of process ids, and the run gave up. |
| 81006 | 0.334 | 0.357 | A coupled job of 8 s, for which only the smallest nodes had memory |
| 81008, 81010 | 0.104, 0.128 | | Not traced |

With all the changes, the new seeds 82001 to 82004 had 0.425, 0.231, 0.012 and 0.047. Both misses have crashes. In the first, threads of 100 MiB have links of 100 Mbit/s, and up to 30% of the CPU went unused.

The seeds 83001 to 83003 ran side by side on an idle VM, with `--whole-cores --fit 9,8`. They had 0.222, 0.071 and 0.113, and under 8d25f939 0.205, 0.058 and 0.126.

## What is left

- A coupled job stands still while a lost rank repeats its work since its checkpoint. On the model that took up to 40 s, and it is behind the three gross misses with crashes that were traced.
- A tenant that wants little more than its share cannot be repaid for a lease, a start or a move.
- The judge entitles each tenant to the largest nodes, though not all can have them. No miss was shown to be unavoidable for that reason.
