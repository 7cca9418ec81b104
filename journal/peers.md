# Beside Open MPI, Ray and Slurm's preemption

`cargo xtask bench peers` repeats all of this. Every figure is from one run on one shared 32-core virtual
machine, at load averages of 50 to 90 unless it says otherwise, with priority over the other work but sharing its disk. Times are
medians of three. **Repeat them on a quiet machine before quoting them.**

## Open MPI 4.1.4 over TCP: Tidewater loses, unless a step takes milliseconds

Each rank has its own node, on loopback. Tidewater has TLS and logging on; Open MPI has neither, and spins.

| µs | Tidewater | Open MPI | ratio |
|---|---|---|---|
| solver step, 2048² cells a rank, 4 ranks | 7,634 | 8,094 | 0.94 |
| 1024² | 1,217 | 844 | 1.44 |
| 256² | 384 | 71 | 5.4 |
| 1024², reading `MPI_Wtime` in every step | 3,072 | 974 | 3.2 |
| round trip, 8 bytes | 421 | 10.5 | 40 |
| 64 KiB | 1,476 | 78 | 19 |
| 1 MiB | 44,015 | 598 | 74 |
| 8 bytes from `MPI_ANY_SOURCE` | 7,430 | 11.4 | 650 |

The target of 1.10 is met only by the largest solver, and 0.94 there is noise, not a win. An exchange cost
about 0.35 ms more than Open MPI's, so 1.10 needs steps of about 4 ms.

A message passes through four processes where Open MPI's passes through two, and each may have to be woken,
so Tidewater suffers far more from a busy machine. A minute later, without priority, the round trips
that were tried again took 202 µs (8 bytes), 17.9 ms (1 MiB) and 2.0 ms (wildcard), and the Rust SDK's
8 bytes 173 µs; [message-path.md](message-path.md) has 32 to 39 µs for that at a better moment. So the
library adds little, and the machine's state decides the figure.

The 1 MiB case is probably the disk's: a sender keeps its mail until the receiver checkpoints, and these
ranks are so small that they ask for one every 4 MiB. That was not confirmed.

## Slurm's two choices: each wins one column

Six nodes of one CPU, at 1 Gbit/s. A borrower has 256 MiB on each. After 4 s another tenant wants four nodes
for 9 s, and 3 s follow. Slurm itself was not run: its choices were made with signals, with no scheduling
delay and one job a node, which is the best that it could do. One run of each.

| | time to share | nodes whose memory is freed | useful work |
|---|---|---|---|
| suspend in place | within the first 0.25 s | 0 of 4 | **0.985** |
| kill and requeue | within the first 0.25 s | 4, **within 0.25 s** | 0.825 |
| Tidewater | within the first 0.26 s | 4, after 5.0 s | 0.850 |

Only Tidewater both frees the memory and keeps the work, but here it loses to suspending on useful work, and
to killing on how soon memory is free. This short timeline flatters killing, which lost just 4 s on each node:
its loss grows with the age of the job. Where Tidewater's 15% went was not traced. Nodes are held to one CPU
and the signalled processes are not pinned, and starting the threads is inside the 16 s.

## Ray 2.61: Tidewater wins, unless the state is tiny and a spare actor is waiting

Ray cannot move a running actor. The program must save its state, and load it into another actor that is
either started then or kept on standby. Two nodes on loopback; Ray's runs came first, and then Tidewater's.
The load average was near 300.

| ms, until it can work again | Tidewater | Ray, new actor | Ray, standby |
|---|---|---|---|
| 64 KiB | 7.3 | 388 | **3.5** |
| 8 MiB | **14.8** | 436 | 28.7 |
| 500 MiB | **381** | 1,701 | 615 |

The first try hung: Ray swaps `127.0.0.1` for the machine's own address, where nothing was listening.
