# Sharing cores: slices, runners, and where useful work goes

On one machine, 16 nodes keep 24 of 32 cores busy. A bystander's p99 was 7 to 67 ms even with nothing moving, a job in
lockstep used under 3 of its 4 CPUs, and `useful_work` was about 0.7. All figures are from that machine, whose host was
often busy: the same native run took from 17 to 24 s within an hour.

## Waking threads waited behind hungry ones

`schedstat` showed the node's thread queueing for as long as it ran, with cores idle. At this load the kernel looks at
only a few cores for a thread that wakes, and then lets the one there finish its 3 ms slice.

| borrower and bystander alone, one run each | round trip p90 | p99 | the borrower's time queued |
|---|---|---|---|
| before | 3.0 ms | 5.5 ms | 1.04 cores |
| only as many runners as the rate pays for, standing aside 12 ms at a time | 3.5 ms | 6.4 ms | 0.66 |
| and a 0.1 ms slice for everything | 1.5 ms | 3.0 ms | 0.87 |

Both are kept, but runners that never wait keep the usual slice. The first had been retired once, as no gain, after being
measured on a machine too crowded to tell. A short slice needs no privilege and buys no CPU. `SCHED_BATCH` and `nice` for
the borrower changed nothing, and `SCHED_IDLE` made it queue for 2.6 cores. In the spike the quiet p99 fell from 13 ms to
between 3 and 4.

## A job in lockstep uses 2.8 of 4 CPUs

I chased kernel queueing for too long: my own rig ran both jobs as one tenant, so they shared each node equally. A real cause was a rate of 0.97 for a thread
that was due a whole CPU, which now has a quarter in hand. The rest is the hardware. In one trace the four ranks did the
same work in 331, 368, 381 and 495 ms, so three of them wait for the fourth.

Spinning through those waits, for up to 0.7 ms, won five pairs of six in the rig (481 steps a second against 447, and noisy).
It raised the CPU counted from 3.2 to 3.7, which would flatter `share_error`. With a back-off, in the real scenario, it
changed nothing, and it was retired ("Retire spinning through a lockstep thread's waits").
[A closer look](short-waits.md) found that the ranks queue after all, and brought it back.

## Useful work

The tenants get 98 to 99% of the CPUs. The loss is that each CPU second does less than the native run's.

| aligning, on 24 cores | µs a page |
|---|---|
| natively, all sharing one copy of the index, which is the yardstick | 35.6, 35.6 |
| natively, with 16 copies, as 16 machines would have | 42.8, 43.5 |
| the same, written in small pieces and so cached in small pages | 48.3, 44.2 |
| on 16 nodes | 45 to 50 |

So a sixth is lost to 16 "machines" sharing one last-level cache. Letting nodes share one file would hide that, and would be
no gain on real machines, so I did not. Nor did I change the yardstick. Inputs are now written in 2 MiB pieces and mapped with
huge pages, but two pairs could not show a gain: 51.4 and 54.1 before, 44.5 and 59.3 after. Huge pages for heaps gave the
solver 5% natively and the aligner nothing, and were not built. The solver does 0.75 to 0.8 of its native work while crowded,
of which 6% is the kernel's time for pacing and waking; the rest is not explained.
