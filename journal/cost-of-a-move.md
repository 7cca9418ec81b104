# What a move costs in CPU, and who pays

**Problem.** In a handover the nodes took about eight cores to move 0.75 GB/s cold, or 2 GB/s warm, and the tenants lost
part of theirs. An earlier profile on loopback had said that there was little left to take.

All figures are from one 8-core AMD virtual machine with nothing else on it, though its host was shared. `cargo xtask bench micro-wave`
reports the nodes' CPU for each GB. The *mesh* is the same wave between seven nodes and nine, with 756 threads.

## Cold: the cost was in packets, not bytes

A profile of the whole machine put half of the cost in timers, the network stack and wake-ups, and much of that in other
processes' time, where no node's account showed it. Encryption was a twentieth. Storm control had cut every paced flow into bursts of
16 KB, since one flow is a small part of a link, and each burst took a timer, a trip through the stack and a wake-up of its reader.

- **Bursts are sized by the link, not the flow.** What a message waits behind is the burst's time on the link, and at 1 Gbit/s 64 KiB is half a millisecond.
- **A reader that needs a whole chunk sleeps until 256 KiB of it are there.** This had been [tried alone and dropped](warm-moves.md), judged by
  the time of a wave, which the link bounds.
- **Rates are bargained over in rounds of 10 ms, and only where they bind.** Every change had spread through the whole mesh. With six nodes
  that was invisible. With 16 it was a sixth of the nodes' time, and fell by about a third.
- **Checkpoints are read in place,** 512 KiB at a time, instead of through a buffer that was zeroed for each call.

| three runs in turn, at 1 Gbit/s | before | after, with four readers at `nice` 10 |
|---|---|---|
| cold: the nodes' CPU seconds for each GB | 4.86, 5.64, 5.21 | **3.43, 3.39, 3.52** |
| the whole machine's time in soft interrupts, s | 7.8, 8.4, 8.2 | **3.2, 3.0, 3.1** |
| the wave, s | 16.3, 16.4, 16.3 | 16.3, 16.2, 16.3 |
| pauses of threads up to 8 MiB, p99 ms | 34, 28, 34 | 33, 42, 35 |
| warm: the nodes' CPU seconds for each GB | 1.84, 1.93, 1.77 | **1.52, 1.54, 1.52** |
| the wave, s | 2.38, 2.36, 2.29 | 2.37, 2.29, 2.44 |
| pauses, p99 ms | 50, 58, 66 | 54, 80, 52 |

The cold mesh went from 6.4 to 4.2 (one run each), and to 4.5 with the new bargaining, in a run where everything else was a seventh slower.
The larger bursts may lengthen pauses a little. They cost messages nothing that shaped links can show: the transport's benchmark filled 93.4% of a link as
before, and its bystander's p99 was at most 0.42 ms. A real link has no bucket of 128 KiB to take a burst at once, and there one may wait half a millisecond for each burst ahead.

A quarter of `spike-cold`, one run each, with all but the bargaining: windows short of the owner's share fell from 11.3% to 1.4%, the bystander's p99 from 32 ms to 13,
and small threads' pauses from 45 ms to 22. The borrower was packed no sooner, as the links were full already.

What is left of a cold GB, in CPU seconds: about 0.55 to create pages, 0.4 to encrypt and decrypt, 0.3 to read the source's pages, 0.5 in the socket's calls,
0.15 in our own two copies, 0.15 to free the source's pages, and over 1 in timers and the virtual network.

## Warm: readers that yield, retired

A link bounds what lanes can spend. Nothing bounded the readers of checkpoints: up to three for each of some fifty lanes, against 24 runners.
So a node was given four at work (one for each CPU on a larger one, up to 16), at `nice` 10.

A warm wave of 3.1 GB at 10 Gbit/s, beside other processes that spin. Five of those and the threads leave about one core; eight leave none.
Each cell is the seconds that the wave took, and the part of their time for which the spinners had a core. One run for each figure.

| readers | beside five | beside eight |
|---|---|---|
| any number, at the usual priority | 2.2, 2.0; 54% | 2.3, 2.2; 38%, 40% |
| four at `nice` 10 | 2.3, 2.2; 54% | 2.8; 44% |
| and the link does not help while they lack CPU | 4.8, 4.5; 76% | 7.4; 61% |
| the same at `nice` 19 | 7.4, 3.2; 81%, 63% | **33.9**; 64% |

- **Yielding alone bought nothing.** The link saw a slow disk, and carried nine tenths of the bytes instead, at the usual priority and twice
  the cost. So readers now compare their time in the kernel's queue with all that a chunk takes, and above a half the destination declines help.
  It says so between threads, so a lane's first threads may still be helped. After 2 s without news the link helps anyway.
- **`nice` 19 starves.** A node that has every core of its machine is the usual case, and no process can raise its priority again without privilege.
  At 10 a full machine makes a warm wave three times slower, which at 1 Gbit/s is still faster than a cold one. A reader also holds a thread's pages
  while it fills them, and whoever wants those waits out the reader's debt: nine times what it had run, against 68.
- **Lanes do not yield.** At `nice` 19 the quarter-size cold spike kept its share no better (2.5% of windows short, against 1.4), pauses doubled,
  and packing took 10.3 s against 8.9. A stopped thread's last pages go down the same stream, behind the others.
- **Nor do checkpoints.** Yielding was dropped on paper: their writers share the store's lock and its one place at the disk with writes that threads wait for.

**It did not survive real spikes.** I had counted a wave that took two or three times as long as a fair price, but the handover is the figure that matters most. On
separate machines of two cores the readers got about a third of one, the link declined to help, and all that they yielded to was the borrower whose threads they were
bringing in. "Let warm readers run at the usual priority, which a handover needs, and give a slow disk time for the spike's first checkpoint" retires the `nice`
and allows 12 readers. Declining the link's help stays.

## Checkpoints: nothing found

While 400 threads take their first checkpoints, the profile is flat: the disk's requests are 15% of the cost, the network a third, and checksums 6%. An eighth was in reading
pages into fresh buffers. Keeping one buffer for a whole batch took that from 1.7 to 1.5 CPU seconds of 13, in one profile of each, since a batch is only a few threads. It was not kept.

## Huge pages: not built

Creating pages is half of a warm move. A throwaway C program filled 1 GiB in each of eight processes, in CPU seconds for each:

| | to fill | to fill again, just after freeing | to free |
|---|---|---|---|
| 4 KiB pages, by `UFFDIO_COPY` | 0.44 | 0.44 | 0.24 |
| huge pages | **2.6** | 0.15 | 0.01 |

This virtual machine gives free blocks of 2 MiB back to its host, and each must be faulted in again. Small pages mostly come from scraps that it kept.
On bare metal huge pages would likely save half a second for each GB.
