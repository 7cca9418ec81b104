# The spike, beside 0.3.0

**The question.** Is the default spike better than it was in 0.3.0? The objective has become the only planner, timed checkpoints are spread, and nodes of whole cores have an arbiter.

**The answer is no, not overall.** Late lapses were gone from all three runs of `spike`, and pauses are shorter. But the borrower packed and grew back more slowly, and less work was counted in every pair.
Two causes of [the slow regrowth](#why-it-grew-back-slowly) have since been found and fixed. [The work](#where-the-work-did-not-go) and [the packing](#packing) are still unexplained.
In [three later pairs](runs-of-0.4.0.md#the-spike-beside-030), 0.4.0 grew back as fast as 0.3.0 and did no less work. Both had late lapses.

## How it was run

The two releases ran in turn on one VM of 32 AMD cores that ran nothing else, 0.3.0 first, with one new seed for each pair. 0.4.0 is f4a3987e, and its harness judged both, with `--unpaired`.
That harness was changed to upload files whole, since 0.3.0 lacks the route for chunks. Uploads end before the timeline begins.
0.3.0 does not account for threads' time, so it has no `contended_error`. In 0.4.0 that equalled `net_error` each time. These are all the runs. Every answer was right, and no lease was lost.

| load, seed | release | `net_handover_s` | `net_share_s` | `packed_s` | `working_s` | `regrow_s` | `handover_s` | `net_lapses` |
|---|---|---|---|---|---|---|---|---|
| `spike`, 905101 | 0.3.0 | 38.75 | 38.75 | 1.67 | 2.17 | 1.75 | 50.9 | 0.022 |
| | 0.4.0 | 3.32 | 1.55 | 3.32 | 3.32 | 3.33 | 3.3 | 0.017 |
| 905102 | 0.3.0 | 1.67 | 1.55 | 1.67 | 1.67 | 1.93 | 36.2 | 0.017 |
| | 0.4.0 | 1.73 | 1.41 | 1.73 | 1.73 | 3.02 | 46.7 | 0.012 |
| 905103 | 0.3.0 | 1.86 | 1.45 | 1.81 | 1.86 | 1.84 | 38.7 | 0.016 |
| | 0.4.0 | 2.78 | 1.55 | 2.53 | 2.78 | 2.52 | 52.1 | 0.018 |
| `spike-cores`, 905104 | 0.3.0 | 50.9 | 50.9 | 2.32 | 3.02 | 2.31 | 59.6 | 0.023 |
| | 0.4.0 | 47.7 | 47.7 | 1.96 | 1.96 | 4.06 | 59.9 | 0.045 |

| load, seed | release | `net_error` | `fair_error` | `overhead` | `idle` | `useful_work` | moves | `pause_p99_ms` | seconds that the VM waited for its host |
|---|---|---|---|---|---|---|---|---|---|
| `spike`, 905101 | 0.3.0 | 0.077 | 0.077 | 0.084 | 0.017 | 0.861 | 2,340 | 363 | **260** |
| | 0.4.0 | 0.058 | 0.058 | 0.078 | 0.006 | 0.805 | 2,277 | 118 | 2 |
| 905102 | 0.3.0 | 0.070 | 0.070 | 0.083 | 0.008 | 0.744 | 2,313 | 184 | 1 |
| | 0.4.0 | 0.061 | 0.061 | 0.081 | 0.006 | 0.678 | 2,332 | 103 | 1 |
| 905103 | 0.3.0 | 0.047 | 0.058 | 0.081 | 0.008 | 0.782 | 2,315 | 200 | 1 |
| | 0.4.0 | 0.060 | 0.060 | 0.083 | 0.006 | 0.721 | 2,254 | 104 | 4 |
| `spike-cores`, 905104 | 0.3.0 | 0.085 | 0.116 | 0.059 | 0.015 | 0.839 | 2,464 | 153 | 1 |
| | 0.4.0 | 0.095 | 0.123 | 0.077 | 0.004 | 0.756 | 2,309 | 289 | **28** |

## What the figures do and do not show

- **The worst handover fell from 39 s to 3.3, but that is not shown to be a gain.** The run of 39 s is the one in which the host withheld 260 s. In the two quiet pairs 0.3.0 had no late lapse either, and was quicker.
- **Growing back is slower in all four pairs,** by 0.7 to 1.8 s.
- **`useful_work` is lower in all four, by 0.06 to 0.08.** Its native sample is short, and varies by more than that between seeds. But the sign never changes, and `overhead` and `idle` do not explain it.
  `paired_useful_work` was not measured.
- The p99 pause in `spike` is about half what it was. In `spike-cores` it doubled, in one run on a busier host, and the arbiter traded 0.011 of `idle` for 0.018 of `overhead`.

## Why it grew back slowly

One more pair was traced, with seed 740106 and each release's own harness. The host was noisy: it withheld 837 CPU seconds from 0.4.0 and 216 from 0.3.0.
`regrow_s` was 6.1 against 1.8. **0.4.0 sent about 190 threads whole, and 0.3.0 sent 3.** The warm ones had landed by 2.75 s, and the others took two links 3 s more.
The model shows both faults below.

- **The node chose the wrong threads.** An order names a count. The node chose that many from all its threads that had a checkpoint at *any* order's destination.
  The rules mostly ordered all of a destination's warm threads or none, so that hardly showed. The objective also gives small orders between the machines that were kept.
  One such order made dozens of threads count as warm, and those took the places of the real returners, and went whole. Now each order chooses among those that are warm where it goes.
- **The objective stopped short of the old layout.** It knows the true sizes of large threads only, and takes the rest at their mean. So a node seemed even without the thread of 190 MB that had come from it,
  and was found to be 27% short only once reports had caught up. Now a borrower that grows back sends its crowds to the empty nodes that have their checkpoints, within the band, if all of that pays together.
  The layout that it left was even by true sizes.

These are `spike` on the **model**, seeds 1 to 12, which were also used to find the faults. `working_s` had a mean of 1.57 to 1.58 in every row.

| | mean `regrow_s` | worst |
|---|---|---|
| before | 2.07 | 2.60 |
| each order chooses its own warm threads | 1.78 | 2.45 |
| **that, and the way back as a whole** | **1.63** | **2.10** |
| failed: large threads are ordered first | 2.97 | 5.05 |
| failed: that, with the node's choice mended | 1.97 | 2.60 |

When the fixes were made, neither had been timed on real processes: [three later runs](runs-of-0.4.0.md#the-spike-beside-030) grew back in 1.7 to 2.0 s, and sent 2 threads whole in each. The way back was not measured without the first fix. The rules had 1.4 to 1.5 in five seeds, so the model is still a little slower than 0.3.0.
Ordering large threads first was the obvious guess. It probably made more orders for only part of a node's warm threads, which is what the first fault punished.

## Where the work did not go

No cause was found. Each suspect was tried on two nodes and four cores of a busy VM, under both releases.

| tried | 0.3.0 | 0.4.0 |
|---|---|---|
| A small spike under the harness, one run each: `useful_work` | 0.892 | 0.893 |
| The aligner's reads for each CPU second, before, in and after it | 14,900, 14,400, 16,200 | 15,100, 14,000, 15,300 |
| The solver's million cells for each CPU second in it | 266 | 264 |
| The aligner alone, with timed checkpoints: its slices, in ms | 107 | 105 to 108 |
| Its workers' page faults, and their moves between cores | 613,000, 1,454 | 612,000, 1,496 |
| Its index in huge pages, and its heaps, in MiB | 22, 478 | 22, 388 |
| Runners' samples outside the program, over those in it: the solver alone | 14.6% | 17.4% |
| The same for both tenants on whole cores, where 0.4.0 has the arbiter | 5.4% | 5.1% |

In runs in turn, 0.4.0 did from 6% less to 18% more, with the machine's other load. So the two releases also ran the aligner **at the same time on the same cores**, in clusters of two nodes of 0.9 CPUs, for half a minute.
With a checkpoint every 10 s, 0.4.0's work was 0.959, 0.994, 0.981, 0.999 and 0.987 of 0.3.0's. With none it was 0.982 and 1.007.
So checkpoints written ahead, split huge pages and the cost of a call together explain 1 or 2% at most, and not 8%. Ranks cannot go round in `spike`, whose nodes pace.

The traced pair at full size says little, for its noise. Both tenants were 12 to 24% slower for each CPU second under 0.4.0, on a host that withheld four times as much. The ratio of their rates was the same within about 2%, in each phase.
But it shows how weak the yardstick is. **The aligner's native sample was 15,300 reads a second before one run and 22,600 before the other, with the same seed.** The solver beat its own sample in both, so it counted as the CPU that it used.
`useful_work` is thus mostly the aligner's rate over one sample of 1.5 s. That does not explain why the sign was the same four times. 0.3.0 ran first in every pair, so an effect of the order is not ruled out, and nor is one that needs 16 nodes.
The test that is left is several pairs in both orders, on a quiet host, by `paired_useful_work`.

## Packing

In the traced pair both releases had landed all but 30 threads or fewer by 2.25 s, and 0.4.0 sent 4 whole where 0.3.0 sent 13. One of those four was 112 MB. It landed at 2.5 s, and 28 small ones after it, so `packed_s` was 3.26 against 1.83.
Why that thread had no checkpoint where it went was not traced, and the model never shows it. The arbiter's overhead in `spike-cores` was not looked into.
