# Beside Open MPI, Ray, CRIU and Slurm's preemption

`cargo xtask bench peers` repeats all of this.

## At 93e6371

These had a VM of 32 AMD cores that ran nothing else. Its cores waited 56 s for the host in the solvers' 441 s, and under 4 s in each other part.
Times are medians of three runs, in turn with Open MPI's over TCP, and every answer was Open MPI's. Missed targets are in bold.

| µs | Tidewater | Open MPI | ratio | worst pair | target | published before |
|---|---|---|---|---|---|---|
| round trip, 8 bytes | 35.4 | 15.0 | **2.37** | **2.70** | 2 | 1.4, and **2.02** at worst |
| from any source | 27.7 | 15.9 | 1.75 | 1.97 | 2 | |
| with a clock read | 30.0 | 17.4 | 1.73 | **2.24** | 2 | |
| `solver-4`, plain | 4,956 | 4,971 | 1.00 | 1.05 | 1.15 | 1.14 to **1.17** for the three |
| timed | 4,281 | 3,872 | 1.11 | 1.11 | 1.15 | |
| wide | 5,932 | 4,228 | **1.40** | **1.40** | 1.15 | |
| `solver-16`, plain | 6,049 | 4,673 | **1.29** | **1.37** | 1.1 | **1.21 to 1.45** for the three |
| timed | 5,730 | 4,628 | **1.24** | **1.24** | 1.1 | |
| wide | 7,523 | 5,098 | **1.48** | **1.51** | 1.1 | |
| `seismic-4` | 1,116 | 1,089 | 1.03 | 1.05 | 1.15 | **1.27** |
| `seismic-16`, on another such VM | 2,102 | 1,614 | **1.30** | **1.38** | 1.15 | **1.25** |

The short round trip and the wide solver at 4 ranks are worse than was published. No old version ran beside them, and neither was traced.
`peers-ping-pong` was given 300 s, which ran out while Open MPI made trips of 1 MiB, so those have no new figure. Debian's CRIU 3.17.1 fails `criu check` on that kernel, so [`peers-criu`](../docs/RESULTS.md#beside-criu) ran on another VM, with a development version that follows 4.2.1.
Alone, in `micro-moves`, cold moves of 64 KiB, 8 MiB and 500 MiB took 19.5, 29.7 and 196 ms, with pauses of 2.9, 2.2 and 15.7 ms. Plain TCP copies took 0.27, 9.9 and 653 ms.

One run of [Slurm's two choices](#slurms-two-choices-each-wins-one-column), made with signals:

| | time to share | nodes whose memory is freed | useful work |
|---|---|---|---|
| suspend in place | 0.254 s | 0 of 4 | 0.983 |
| kill and requeue | 0.253 s | 4, within 0.253 s | 0.798 |
| Tidewater | 0.266 s | **0 of 4** | 0.924 |

Tidewater now does more useful work than killing, but **no longer frees the nodes within the 9 s,** where it used to free all four in 5 s. That was not traced.

## The earlier runs

The rest of this page is from one otherwise idle virtual machine of 8 cores
(AMD EPYC), whose host was shared. Each is the median of three runs, in turn with the peer's. The first
version of this page, from a 32-core machine at load averages of 50 to 300, is under "first" where it differs much.

The figures for Open MPI here are from before [job-wide recovery](job-recovery.md) and [the direct path](direct-path.md), which has newer ones.

## Open MPI 4.1.4 over TCP: Tidewater loses, and the target of 1.10 is missed

Each rank has its own node, on loopback. Tidewater has TLS and logging on; Open MPI has neither, and spins.

| µs | Tidewater | Open MPI | ratio | again, 30 minutes later | first |
|---|---|---|---|---|---|
| solver step, 2048² cells a rank, 4 ranks | 8,596 | 7,224 | 1.19 | 9,978 / 9,145 = 1.09 | 0.94 |
| 1024² | 1,916 | 1,367 | 1.40 | 2,337 / 2,085 = 1.12 | 1.44 |
| 256² | 180 | 51 | 3.5 | 166 / 62 = 2.7 | 5.4 |
| 1024², reading `MPI_Wtime` in every step | 2,884 | 1,517 | 1.9 | 3,748 / 1,926 = 1.9 | 3.2 |
| round trip, 8 bytes | 36 | 10.2 | 3.5 | | 40 |
| 64 KiB | 809 | 54 | 15 | | 19 |
| 1 MiB | 11,024 | 268 | 41 | | 74 |
| 8 bytes from `MPI_ANY_SOURCE` | 1,060 | 10.3 | 103 | | 650 |

The second set of solver runs is no improvement. The message path was the same; the host was slower, for both.

### Where a step's time goes

The solver waits on memory, and Open MPI's own step wandered from 1.4 to 2.4 ms, which hid every change. So for
this its sweep was replaced by 0.92 ms of arithmetic. An exchange then costs **about 0.22 ms more than Open MPI's**, so
1.10 needs steps of over 2 ms.

We had suspected the log, but a step with named senders logs nothing. We had suspected copies, but halos of 128 bytes
cost 1,175 µs a step and halos of 8 KiB 1,200. A scheduler trace showed the cause. A halo wakes three sleepers in a
row: the sender's node, the receiver's node and its runner. On this machine each took 25 to 35 µs to start, and ran for as long again or more.

| tried | µs a step | Open MPI | ratio |
|---|---|---|---|
| as it is | 1,208 | 974 | 1.24 |
| the runner spins for up to 2 ms, yielding | 1,191 | 979 | 1.22 |
| the same without yielding | 1,202 | 979 | 1.23 |
| the node polls for 3 ms after any mail | 1,140 | 949 | 1.20 |
| both | 1,081 | 935 | 1.16 |
| both, on nodes of 1.5 CPUs, so that pacing cannot bind | 1,094 | 955 | 1.15 |

**None was kept.** The best still misses, and it burns a core on every node that no tenant pays for, and the tenant's
idle time too, which a borrower could have had.

With no messages at all one rank takes 942 µs against 922, so we next blamed the 2 ms tick. A tick of 10 ms gave 1,463 µs against 1,514
(medians of nine, and Open MPI 1,045), which is too little to lengthen every lease's margin for. Those runs had only six cores, with tests
on the other two, and that alone doubled the cost of an exchange: each node wants a free core to wake on.

Meeting the target at 1 ms would take workers that reach the network themselves,
and the sandbox exists to forbid that.

### Large messages and wildcards are not the disk's fault

We had guessed that they were. With every node's folder in memory, 1 MiB took 11.0 ms against 12.8, 64 KiB 706 µs against
999, and a wildcard 896 against 1,322. A wildcard's trace is a chain of wake-ups, out to both holders and back. At 1 MiB the machine
is 70% idle and most of the rest is writing checkpoints: a sender keeps its mail until the receiver checkpoints, and each
rank's checkpoint must hold all that it keeps for the other. Thirty trips of 64 KiB, too few to ask for a checkpoint, still took 662 µs each.

## Slurm's two choices: each wins one column

Six nodes of one CPU, at 1 Gbit/s. A borrower has 256 MiB on each. After 4 s another tenant wants four nodes
for 9 s, and 3 s follow. Slurm itself was not run: its choices were made with signals, with no scheduling
delay and one job a node, which is the best that it could do. Time is sampled every 0.25 s.

| | time to share | nodes whose memory is freed | useful work, in three runs |
|---|---|---|---|
| suspend in place | 0.25 s | 0 of 4 | **0.987, 0.986, 0.987** |
| kill and requeue | 0.51 s | 4, **within 0.26 s** | 0.820, 0.813, 0.834 |
| Tidewater | 0.26 s | 4, after 5.06 s | 0.827, 0.832, 0.847 |

Only Tidewater both frees the memory and keeps the work, but here it loses to suspending on useful work, and
to killing on how soon memory is free. This short timeline flatters killing, which lost just 4 s on each node:
its loss grows with the age of the job. Tidewater's should not. Four threads with no checkpoint yet need over 4 s to come back
from two nodes, and four nodes that wait for the last 3 s are 12.5% of the whole. That is arithmetic, and was not traced.

## Ray: Tidewater wins, unless the state is tiny and a spare actor is waiting

Ray cannot move a running actor. The program must save its state, and load it into another actor that is
either started then or kept on standby. Two nodes on loopback; here Ray's three runs came first, and then Tidewater's.

| ms, until it can work again | Tidewater | Ray, new actor | Ray, standby |
|---|---|---|---|
| 64 KiB | 7.7 | 366 | **2.8** |
| 8 MiB | **16.7** | 422 | 31.8 |
| 500 MiB | **291** | 1,219 | 815 |

Three more such rounds in turn, on six cores with tests on the other two, gave medians of 9.6, 19.7 and 375 for Tidewater; 452, 483 and 1,396 for a
new actor; and 4.0, 44 and 939 on standby.

The first try hung: Ray swaps `127.0.0.1` for the machine's own address, where nothing was listening.
