# The arbiter by default

**The problem.** Nodes with default flags paced their workers, which misses P4 beside ranks in lockstep. [The arbiter](core-arbiter.md) did better, but it lost at steps of 0.3 ms, a hostile test once
did not end with it, and any other program on its cores would starve its runners. There were three ways to divide cores, each with its own rules.

Figures are single runs of 10 s, as root, on two nodes of three cores. Those cores were quiet, and the rest of the VM was full of builds. Each cell is `net_error`, `idle` and `overhead`.
About a point of `idle` is the jobs' start.

## Short steps

A step cost its core two handovers, which at 0.3 ms is a quarter of it. Holders now run in the kernel's idle class, and one tenant may *go first*: it needs no grants while it has credit. The kernel
wakes its ranks onto the holders' cores as if those were idle, and the holders get the gaps with no handover. When its credit is spent it takes grants again, falls behind, and so earns the next spell.

| steps of | paced | grants alone | going first |
|---|---|---|---|
| 0.3 ms | 0.111, 0.128, 0.037 | 0.097, 0.056, 0.106 | **0.039**, 0.053, 0.051 |
| 1 ms | 0.077, 0.107, 0.021 | 0.062, 0.024, 0.081 | **0.030**, 0.020, 0.031 |
| 3 ms | 0.142, 0.080, 0.014 | **0.033**, 0.027, 0.039 | 0.192, 0.017, 0.021 |
| 3 ms, beside checkpoints | | **0.046**, 0.024, 0.151 | 0.390, 0.071, 0.143 |

I expected going first to win at every length, and to save the handovers' two points at 3 ms. It lost badly there. The likely cause, not traced, is that the kernel leaves two ranks on one core for much of a step,
as it did under cgroups without pins. So only a tenant that waits 1,000 times in a second of CPU goes first, and only if no other's threads wait. Pinning its runners was not tried.
Nobody goes first while threads move, since a holder that has only gaps is slow to give its thread up.

| as it now stands | paced | arbiter |
|---|---|---|
| `cores-fine-steps` | 0.112, 0.114, 0.035 | 0.031, 0.051, 0.051 |
| `cores-lockstep` | 0.142, 0.080, 0.014 | 0.024, 0.012, 0.034 |
| `cores-spawners` | 0.078, 0.093, 0.007 | 0.047, 0.049, 0.015 |
| `cores-short-jobs` | 0.074, 0.022, 0.024 | 0.040, 0.009, 0.023 |
| `flood`: the CPUs of the tenant that is due 3 | 2.81 | 2.89 |

It costs up to two points of `overhead`, and saves one to seven of `idle`.

## When the cores are a node's own

That a node offers every core that it may run on proves nothing: two nodes with default flags on one machine both do. A pinned runner in the idle class gets 0.3% of a core that a stranger wants, and its whole job then stands still.

| option | why not, or why |
|---|---|
| a flag | Users with default flags would keep the worse way. |
| only in a cgroup of its own | A stranger in another cgroup still takes most of one pinned runner's core. |
| held time less used time, which the arbiter knows already | It cannot tell a stranger from a host that steals, or from the node's own moves. |
| **the cores' time, less idle, interrupts, steal, the node and its workers** | Two readings of 250 ms with three quarters of a core, and the node paces until they have been under 0.4 for 5 s. Chosen. |

The first limit was a third of a core. But on 60 real VMs of two cores a tunnel, the kernel and the host took 0.3 at rest and 0.85 in a handover, which is just when the arbiter helps: in one run of each
it took `idle` from 0.052 to 0.021, and `net_lapses` from 0.50 to 0.12. So the limit is what would stop a holder, and no reading counts while threads move.

Falling back needs the right to leave the idle class. Root and the supplied unit have it. Any other node paces, unless `--arbiter` says that its cores are its own.
Beside a busy stranger on each of two cores, two tenants got 0.51 and 0.49 CPUs.

## The test that did not end

`a_worker_cannot_hide_its_memory_by_ending_its_first_kernel_thread` has the control thread call `exit`. The sandbox refuses, and the attack's next instruction jumps to itself. So that thread spins at normal priority,
on the one core where its own runner, at `nice` 19, must touch the memory that the test waits for. Beside 41 other tests there, the runner would hardly run. That is from reading, and was not reproduced. It is the
stranger's problem again, and such a node now paces.

The same reading found a real fault. A killed worker's memory is freed by its last kernel thread, which could be a pinned runner of the lowest priority beside a tenant that needs no grants. Runners now get their priority back when their seat ends.

## The first fault campaign

`cargo xtask faults --pin` gives five nodes a core each. In two minutes of seed 1507435033 it kept P1 to P3, but a share was **24.6%** off, where pacing had 1.6%. Even between faults one spinning tenant had nearly every core,
and which one changed every second or so.

I suspected the planner's estimate of demand, since the nodes swung together. The cause was in the arbiter's accounts. The planner gives a tenant that hardly runs a huge weight, so that it goes first. What such a tenant may save
follows its weight, so its credit was cut and saved again all the time, out of the others' income. Those all sank to their bounds, where ranks no longer move, and the heaviest kept the core.
The planner then made another the heaviest. In a unit test, tenants that were due 0.5, 0.33 and 0.17 got 0.98, 0.006 and 0.003.

Now a debt that is forgiven lifts those who rank lower by as much, so their order still follows their use. The same seed then gave 5.3%, and 1.7% while all threads ran.
The loads of `cores-*` have no such tenants, and never showed it.

The next campaign, with `--coupled` and seed 1547049477, was **11.6%** off, where pacing had 1.1%. When a node alone was stopped, whoever held its core kept that for the rest of the lease, and a blackout then erased the debt.
Paced workers need no node to keep their rates. So the arbiter now leaves the time of each tick in a worker's page, and a holder that sees none for 250 ms keeps to its rate. That seed then gave 3.2%.

Each figure is one run. Pacing is still the more exact under faults, by two to four points.

A flood of listings of a shared folder took a bystander from 1.06 of two CPUs to 0.79. Those threads were charged but took no turns, so they went ahead of every holder. The node now paces while it lists.

## What was retired

[Cgroup weights](kernel-shares.md), with their pins, their least weight for an awaited tenant, and the making and sweeping of cgroups: about 600 lines. They had 0.033 at 0.3 ms, which the arbiter now matches.
The code is in 0.3.0 (`16955706`). `--cgroups` is still accepted, and only warns.

Pacing stays, for fractional nodes, quotas, room that is kept for a tenant, strangers, and nodes with no privilege. So do its lending and unpacing.

## What is left

- The node's work that is not timed, such as routing a flood of mail, now goes ahead of every holder. Its tenant pays through the planner's weights, and not at once.
- Two tenants that both have short steps both take grants.
- 128 cores were only simulated, and all cores share one lock.
