# The judge: measured capacity and demand, on scenarios that nobody chose

**Summary.** The first scheduler kept P4 on the scenarios that it was tuned on, and on few others. `fair_error` now judges every
tenant against what the machines delivered and what its jobs could use, and `random` draws the scenario from a seed. The planner of
`c28b9be` misses P4 on 260 of the first 300 seeds. Of five seeds that were also run on real processes, the model named the same worst tenant in all, and was too hopeful in three.

## The problem

`share_error` believes the scenario. On a machine that delivers 80% of what it offers, it blames the scheduler for the other 20%.
For a job whose threads wait for one another, it asks for CPU that the job could never use. So such loads had been left out of
the scenarios, and when seven were tried, all seven broke P4 by 19% or more. `bench` printed such figures and exited with 0.

## Decisions

[MEASURING.md](../scenarios/MEASURING.md#measured-capacity-and-demand) has the rules. These were the choices behind them.

| question | chosen | rejected, and why |
|---|---|---|
| What does a coupled job want? | What it uses alone, but at least 85% of its native use | *What it used in the run*: a starved job looks idle, which is the old planner's own mistake. *Its use alone, only*: a poor placement would lower its own bar. Two uneven MPI jobs use 3.0 CPUs each alone, and 4.0 natively. |
| How is native use known? | Arithmetic on the ranks' work, the nodes and the links | *A native run*: there is no native cluster of nodes with a quarter of a CPU. The arithmetic places ranks greedily, so it can err low and never high. |
| What does a free thread want? | One CPU, but a tenant no more than its best placement gives | *One CPU, always*: on nodes of half a CPU, no scheduler could pass. |
| Who is judged? | Everyone, over at least 20 s of their share | *Only those who contend*: short jobs that were served at half speed went unjudged. |
| How much idle time counts? | No more than tenants lacked | *All, whenever anyone is short*: a lack of 1% would count half an empty cluster. |
| How does a real node deliver 70%? | A cgroup's quota | *A stranger on its cores*: cores cannot be given out in quarters. `spike-slow` does use one. |
| Which nodes does `spike-slow` hinder? | The two with the fullest disks, 30 s before the spike | *Fixed numbers*: another planner would retreat to other nodes, and the scenario would test nothing. |
| What does `random` run? | One program that checks its own pages and messages | *A native run for each kind of job*: a draw has up to 50 kinds. |

The generator writes an ordinary scenario file. So one seed can be played on the model, run on real processes, printed and edited, and
the same code works out the figures each time.

## What the first planner does

On the **model**, seeds 0 to 299, at `6d3dfb7`. It takes about 10 s on 24 cores.

| | median | 90th percentile | worst |
|---|---|---|---|
| `fair_error` | 0.346 | 0.825 | 3.78 |
| `idle` | 0.027 | 0.115 | 0.295 |
| `short_job_delay_p99_s`, of 207 seeds | 0.36 | 1.55 | 6.0 |
| `moves_per_thread` | 0.85 | 2.8 | 7.4 |
| GB moved | 3.7 | 17.9 | 190 |

260 seeds miss P4. In 198 the worst tenant got too little, and in 62 too much, which is mostly a borrower that fills the gaps of starved coupled jobs.
Only 38 reach a handover. On real processes, `share-spawners` leaves 52% idle, and in `share-solver` the solver gets 2.8 of its 6 CPUs (a shortened run on a busy machine).

## The model against real runs

Each seed was drawn with `--fit 6,8` and run once on eight cores of their own, while the machine's other cores were busy. These are `fair_error`, with the first planner.

| seed | what it has | real | model | |
|---|---|---|---|---|
| 5 | short jobs, a spike in lockstep | 0.163 | 0.173 | The same tenant is worst. Six of the seven agree within 0.02. |
| 8 | free threads, nodes that fall short | 0.045 | 0.027 | The same tenant is worst. |
| 2 | naps, spawning, all-to-all, a crash, nodes that fall short | 0.289 | 0.197 | The same tenant is worst, in the same minute. |
| 11 | one thread on a node that falls short | 0.299 | 0.093 | See below. |
| 9 | two ranks in lockstep, two crashes | 0.586 | 0.125 | They agree within 0.02 CPUs until the first crash. See below. |

**A node that is asked for more than it has.** In the model, all its workers fall short by the same part of their rates. The real
kernel knows nothing of rates, and in seed 11 it split the node evenly between two workers. This matters only for a scheduler that hands out more than a node delivers.

**Replay.** When one rank is restored alone, it redoes all its work since its checkpoint while the others wait. In seed 9 that took longer than the time
to the next crash, and the job used one rank's CPU for the rest of the run. No placement mends this; recovering the job as a whole does. Only MPI programs get that
by default, and `random`'s are not MPI programs. The model had no replay, and now has, where its hardware says `replays`. Its planner puts those ranks on other nodes,
so seed 9 itself is unchanged. With the crash aimed at a rank, the job gets 0.67 CPUs while it replays, as the real one did, and `fair_error` is 0.29 to 0.41.

## The campaign

The fault campaign left out all time in which any spinning thread had not run for a second, whatever the cause, and joined what was left
into minutes. So a thread that the scheduler starved was excused. A second check now takes minutes of the clock, and excuses a missing thread only while a fault is
on the node where it last ran, and for two leases more. The old check stays, with its limit. In one campaign of 58 faults they gave 3.3% and 0.4%.
Half of that run was still left out, and all of it for struck nodes: a campaign strikes a node every few seconds.

Two tests used to wait until some window was fair. Each now has one window, of 15 or 20 s.

## What went wrong on the way

- **The model held back coupled jobs twice.** When a node was short, it first cut every worker by its whole rate, though a job in lockstep was using little of that. Five
  tests of the scheduler failed. The second try cut each by its use, and `spike-hot` went from 0.042 to 0.101. That is close to the real figure, so I took it for the newly
  modelled pause of a move, and wrongly: with pauses off it was still 0.101. A worker that is barely cut looked fully busy to its governor. Only those above their part are cut now.
- **The model's clock ran on unseen.** While a job waited to be placed, the cluster advanced and the harness's time did not, so CPU was counted in no time at all.
- **A worker's last moments were lost,** since samples are 50 ms apart. By arithmetic that alone would have failed a tenant whose jobs last 110 ms. They are now taken from the node's ended children.

## Two errors in the judges

**A short job was due too much.** Samples are 50 ms apart, and a job of four threads that lived through a third of one step was
taken to want its whole share for all of it. Sampling the model five times as often removed 13 of 24 misses among short jobs. `fair_error`
now divides each step wherever a demand begins or ends. `share_error` is unchanged.

**The campaign judged time in which nothing could be restored.** P4 leaves out the time until a fault's threads are back, and the campaign allowed two leases
after the fault was healed. But a new leader must wait out its predecessor's leases, which takes 5 s, and rebuilding etcd can take 8 s more. In seeds
1090762, 279834 and 478255 threads came back on time by that rule, and the campaign found shares 15 to 22% out. It now records each election, and one that
interrupts a recovery starts the two leases again. An independent audit found that this would excuse a leader that flaps, or is slow to be elected. So an election counts only within five leases of a fault on a controller or on etcd.
One that comes after the allowance has run out excuses nothing, and the check on time in which all threads ran is as it was.
The alternative was to let a restarted node end its old session at once. That trusts a disk never to have been copied, and we would not weaken P1 for it.
