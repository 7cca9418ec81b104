# Turns in memory

A job that needs more than its tenant's share of memory gets turns, which its tenant pays for by waiting.

## The problem

Memory was [shared at each moment](memory-shares.md), and not over time. A job that could run only whole, and only beyond its tenant's share, never ran again once a rival held its own share.
That one gap had three faces: a coupled job on disk, a ring of ranks that was half on disk, and a grown job behind an endless array.

## The design

A starved tenant's lag is the time for which it has waited. A second of it buys `own weight / rival's weight` seconds of a turn, and less if the job takes more of the cluster than the rival has.
"Has" is the larger of the rival's parts of CPU and memory. A turn begins when ten swaps' worth is bought. It is one more ground for a claim, so the search for victims is the old one.

All but the last fell on paper.

| option | verdict |
|---|---|
| The planner's lag in CPU | It is bounded at 3 s, and a suspended thread has no demand. Two of the three cases hardly use CPU at all. |
| Byte-seconds against each tenant's max-min share | A rival within its share is then owed all the time whatever the weights, so an owner of weight 100 would be on disk for 38% of it. |
| Byte-seconds for each unit of weight, and nothing else | Two hungry tenants of equal weight with 110 and 240 MiB would have the CPUs 69 to 31. P4 wants them even. |
| The same, forgotten exponentially | The wait grows only with the logarithm of the weights. With turns of 100 s, an owner of weight 100 would lose 24%. |
| A bounded virtual clock for each tenant | Beside a hog, all others sit at the bound and look alike, so a job that needs all their memory never has it. |
| **Lag since the last turn, priced against each rival** | Chosen. It needs no saved state, and nothing moves unless a tenant has the use of less than half its share. |

In the unit tests' cluster, where swaps are free, each tenant's time in memory is within a tenth of its part by weight: for 1:1, 3:1 and 100:1, and for three tenants with room for one or two.

| case | 0.3.0 | now |
|---|---|---|
| `memory/tenants-take-no-turns` | no round in 60 s | passes in 20 s |
| `memory/partly-suspended-ring-crawls` | 36 rounds in 90 s | all 600, and the case takes 36 s |
| `queue/grown-job-waits-behind-endless-arrays` | never ends | passes in 64 s |

**What failed.** The grown job first had its lag and still no turn. After 4.5 s a claim may relocate threads, so the first rank's room was made by sending two tasks to the node that the second rank needed.
That had been possible for any claim of several threads. Such a claim is now tried again with no relocations.

The ring first had a third of the time, beside an owner that only slept. The case took 56 s, and failed at 260 rounds with six cases on two busy cores. A sleeper lacks no CPU on disk, so a turn against one now lasts a minute.

**What it costs.** A tenant within its share can be suspended, for half the time beside a rival of equal weight. A sleeper's timer can be a minute late. A turn is 5 s and 50 s more for each GB on a node, from a guess of 200 MB/s
that nothing measures. So large jobs keep P4 only over several turns. Jobs that have not started buy no turns, and a new leader starts every wait afresh.

## One borrower too many

The leader waited 1 s for a node to show its orders, and then planned as if the node were not there. So the same claim had a second borrower suspended. It now counts what it has ordered.
`memory/slow-node-costs-a-second-borrower` makes that certain. It costs that an owner waits out the lease of a node that dies just then.

`memory/owner-cannot-get-memory-back` still failed in 3 runs of about 30 on two crowded cores. **A wrong guess** was that a thread just resumed was still reported as tiny, and was chosen before a large one that
would have done alone. That fault was real, and such choices are now dropped, but the case failed again. A log then showed the cause. A thread that moves counts on both its nodes, so 104 small ranks on their way made
the nodes seem full, and 362 MiB were suspended for a request of 1. Now a request that the pool has room for, and that moves may meet, has nothing suspended that would free far more than it needs.

## `cores-behind-memory`

Each row is one run of seed 1 under the objective, on eight cores of a machine with 74 to 115 tasks for 32 cores. The figures are the CPU seconds that the victim lost in its worst minute.

| with | moves | `behind_own_threads` | `memory` | `move` | `cpu_free_elsewhere` | `cpu_free_here` | `net_error` |
|---|---|---|---|---|---|---|---|
| Nothing | 44 | 21.0 | 9.3 | 9.0 | 8.6 | 4.9 | 0.24 |
| A first try at both changes below | 31 | 7.5 | 11.3 | 2.8 | 4.6 | 14.4 | 0.33 |
| Both | 5 | 8.2 | 4.2 | under 1.6 | 1.6 | 52.7 | 0.34 |

The log of orders showed two causes. The hog was moved onto the cores in each gap of 0.1 s between two of the victim's jobs. And once it had been evicted, its pages were still there as nobody's, so the victim was evicted too.
Now what an ended thread had is no room for others for 0.6 to 1.5 s, and nobody is evicted for memory that threads have just left. The two were not measured apart.

The first try took the freed memory from the node's last report, which still had the ended job in it. It also counted only threads that were under orders, but a move for memory commits at once and sends its pages later.

The four causes that placement has a part in fell from 48 to about 15 s, and the load comes to rest. `cpu_free_here` came and went with the machine's other work, so that run does not show P4.

## `spike-full`

The model has no suspension, so its 0.48 and its borrower that never grows back say nothing. These are single runs of `spike-full-quarter`, seed 1, under the objective, on the same crowded machine.

| with | disk | most suspended | `net_share_first_s` | `all_back_s` | `regrow_s` | moves a thread | `net_error`: owner, borrower, worst |
|---|---|---|---|---|---|---|---|
| Small threads first | shared with other tests | 170 | 27.5 | 23.5 | 6.9 | 1.18 | 0.57, 0.61, 0.73 |
| The same | tmpfs | 210 | 3.3 | 10.7 | 5.0 | 1.00 | 0.29, 0.25, 0.43 |
| Large threads first, and the two changes above | tmpfs | 88 | 2.2 | 9.1 | 17.8 | 1.23 | 0.07, 0.08, 0.15 |

The second run lost half its cores to other work, so its errors are no fair base. The count is: to free the same bytes, 210 of 294 threads went to disk, and then 88. The borrower's loss to `suspended` fell from 16.5 to 9.4 CPU seconds.
On a busy disk the owner waited 25 s for checkpoints, and no choice of victims mends that.

What is left: the small tenants' jobs wait up to a second for a suspension as the spike begins, and resumed threads go where memory is, so their counts are uneven for longer.

## Repaying a fault

A coupled job is owed CPU only as far as its threads ran or queued, so one that a lost rank had stalled was owed nothing. It now keeps the demand that it had shown, until it shows that again or 20 s have passed.

`crash-stalls-a-gang` cannot gain, since its gang wants less than its share. In `crash-stalls-a-hungry-gang` on the model, `net_error` went from 0.32 to 0.27 under the objective, and from 0.29 to 0.24 under the rules.
Each crash is repaid 6 CPU seconds, which is the bound on a lag, of the 9 to 16 that it cost. Most of the rest is one rank's replay, in which the gang can use only one CPU. The hog has next to nothing for the 3 s of each repayment.
