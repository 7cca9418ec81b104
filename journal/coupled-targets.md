# The targets for coupled jobs

[past-results.md](past-results.md#coupled-jobs) has each figure against its target. This page says what was tried for each, and what still holds some back.
[Job-wide recovery](job-recovery.md) and [the direct path](direct-path.md) came first, and were the first attack on all of them.

## Sixteen ranks on one machine

We had blamed checkpoints, and then spins that were too short. Microseconds for a step of the solver in an idle sandbox of 32 cores, at the build before this change:

| | a checkpoint every 2.5 s | none |
|---|---|---|
| Open MPI | | 5,031, 5,974, 6,055, 5,718 |
| nodes of one CPU | 7,671, 7,302 | 7,959, 7,951 |
| the same, eight to a machine and so through memory | 7,738 | 8,900 |
| nodes of 1.5 CPUs | 6,261 | 5,934 |

So it was neither the checkpoints nor the network, but the node's size. A rank spun only if its worker's rate was at least one CPU. A spinning rank and its control thread use a little
more than that, so a node of one CPU repays the debt by giving a little less, and the spinning stopped. One rank that sleeps delays all sixteen. A rate of 0.85 now suffices.

The worst ratio then fell from 1.57 to 1.24 with short halos, and to 1.45 with wide ones, although the sandbox's host was short of cores in that run. On nodes of 1.5 CPUs the checkpoints cost about 5%.
We have not found the rest. `seismic`, whose steps take 1 ms, spends its first two seconds and one cut recovering thread by thread. Its remaining fifth has not been profiled.

## Sixteen ranks on separate machines

Here it is the checkpoints. On VMs of two cores, a step took 10.0 to 11.6 ms with one every 2.5 s and 8.1 to 8.5 ms with none, where Open MPI took 7.0 to 9.3.
Each rank sends 18 MiB, and the VMs' network is a tunnel that costs about half a core for each Gbit/s, on the cores that also carry the halos. The default period is 24 times as long.

## Long messages

In a profile of a round trip of 1 MiB, AES-GCM had 17% of the time, our copies 12%, the kernel's copies and fresh pages 21%, and the stream's hash 5%. The hash used SSE2 alone, and now chooses its instructions
at run time. The trip went from 3.0 times Open MPI's to 2.3, but only because Open MPI's own was slower in that run: ours stayed at 765 µs. So the gain is not shown. Halos of 512 KiB still cost about 0.5 ms a step more than Open MPI's,
for the same reasons. `ring` cannot encrypt from one buffer into another, which would save a copy at each end.

## LULESH

It took 1.2 to 1.3 times Open MPI's time. It frees its work arrays in every step, `malloc` gives them back, and the next step faults them in again. `MPI_Init` now raises `malloc`'s thresholds to the highest
that it would reach by itself. LULESH then took 0.83 to 0.88 times Open MPI's time. **That flatters us,** since the same setting would help it under Open MPI. The cost is that a rank may keep 64 MiB that it has freed, which moves and checkpoints carry.

## A large heap's stalls

A rank stands still while its checkpoint is copied out of it, which took one core 115 to 160 ms for 200 MiB. Up to four cores now share the copy, and the stall fell from 142 and 115 ms to 57 and 72 in alternating runs.
On VMs of two cores four readers were no better than one (312 to 419 ms against 192 to 328, on different VMs), so a machine gets one for every four cores. Copy-on-write would remove the stall on small machines too, and is not built.

## Uneven ranks

The planner does find the balance, but slowly. With 32 ranks on eight nodes, the busiest node had 12.2 units of work at first, 10.3 after 8 s and 9.0 after 16 s, where the mean is 8.2. It trusts a rank's measured work only
after 6 s, and lets moves pause a coupled job for only 4% of its time. On nodes of four CPUs the runners share the work at once, which is why those do better.

A rank's spinning counts as its work, so we guessed that it hid which nodes were light. With no spinning where ranks outnumber CPUs, two seeds on 16 VMs took 35.5 and 29.9 ms a step, against 39.9 and 30.0. That is within the VMs' noise, so it was not kept.
A run of two minutes there still averaged 33.9 ms, so the slow start is not the whole cause. Each step also has several hops of half a millisecond, and the VMs differ in speed. We did not separate those.
