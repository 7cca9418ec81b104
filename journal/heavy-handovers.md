# Handovers with large threads

**The problem.** Under [the objective](one-objective.md), `spike-heavy` packed in 5 to 24 s or never, and missed P4 by 15 to 21%. `spike-full` missed it by 25%, and `spike-hot` was not packed.
The owner's waiting in `spike-heavy` has [an entry of its own](ranks-go-round.md).

## What changed in the planner

The first four were found on the model, by a log of every order in a story like `spike-heavy`, with ranks that compute for 82 to 100% of a step.

| seen | change | effect on the model |
|---|---|---|
| The borrower left three machines, where a handover allows it to keep one more. | It keeps a whole spare machine if the way back then costs 1% of a minute's share less. | Packed in 3.3 s and not 5.3, with 9 moves in the cycle and not 18. |
| While it grew back, its own threads counted as long jobs that fill a node. Its part of that node fell to nothing, they left, and its part rose again. | A tenant that is growing back does not count there. | In the worst story, 38 moves became 9, with the fourth change too. |
| While the links to idle nodes were busy, a pair of moves sent the owner's ranks there, to put the borrower's threads in their places. | No pair is tried while a plain move that pays only waits for a link. | The owner's 3 moves of 500 MB are gone. |
| Of several machines that rivals filled, rounding chose one on which the borrower had a single thread. | Such machines are alike, so it keeps the one where it has most. | 19 moves became 8. |
| On real nodes, `spike-full-half` sent 180 threads away for memory late in the spike. The home had shrunk to four machines of six once a quarter of the threads were on disk, so the owner's next jobs crowded onto the others. | Suspended and lost threads count in the memory that a home must hold. | The model has no suspension. On real nodes the home now stays wide, but **as many threads are still sent away.** |

The spare machine took random seed 7, which has four machines, from under 0.10 to 0.21. It is now kept only where over two and a half others are freed. Seeds 100 to 149 missed alike with it and without.

## A wrong guess: gaps forbid packing

If ranks compute for 0.85 of a step, the two machines that the borrower leaves idle 1.2 CPUs which are due to it. That is 11% of its share, so it seemed that packing must break P4.
A rule that measured a tenant's waiting, presumed it of its next job, and left the borrower unpacked was built, and run. The owner was short by as much as before.
The judge asks for at least 0.85 a rank, the ranks reached 0.75, and what they left went to the borrower, which was 8% *over* its share even when packed. The rule was thrown away.

## `spike-hot` stays unpacked

The arithmetic holds. Packed on three machines it would lack three CPUs while two links brought threads of 4.2 s back, which is 6% of a minute's share. That is within P4 by itself, so it was made to pack.
It lost 12.3%, mostly to its own moves' pauses, and never got below five machines. The owner's threads had taken the memory of its home in the first second, and the 2 GB thread had nowhere to go.

## Every run

Each row is one run with seed 2 on an idle VM of 32 AMD cores, unless it says otherwise. Every answer was right. These had the first four changes, and nodes of whole cores had `--arbiter`. Ranks did not go round.

| load | `contended_error` | `working_s` (floor) | `net_handover_s` | `regrow_s` | moves for each thread | `pause_p99_ms` |
|---|---|---|---|---|---|---|
| `spike-heavy`, left unpacked by that rule | 0.153, the owner | never (2.7) | never | 0.01 | 0.25 | 637 |
| `spike-heavy` | 0.178, the owner | 5.40 (3.3) | 54.0 | 5.24 | 0.40 | 13 |
| `spike-hot`, made to pack, on 18 cores | 0.123, the borrower | never (28.3) | never | never | 0.34 | 28,718 |
| `spike-full-half`, on the other 14 | 0.103, a small tenant | 6.13 (0) | 50.0 | 3.31 | 0.51 | 34 |
| `spike-solver` | 0.281, the owner | never (12.5) | never | not judged | 1.59 | 541 |
| `spike-wide` | 0.052 | 4.46 (2.0) | 4.46 | 4.41 | 0.68 | 479 |

These ran later, with all the changes and default flags, on another such VM. The two of `spike-full-half` ran side by side, on 16 cores each.

| load | seed | `contended_error` | `working_s` (floor) | `net_handover_s` | `regrow_s` | moves for each thread | `pause_p99_ms` |
|---|---|---|---|---|---|---|---|
| `spike-heavy` | 2 | 0.146, the borrower | 7.90 (4.5) | 38.3 | 6.55 | 0.57 | 54 |
| | 3 | 0.125, the owner | 4.10 (3.0) | never | 7.47 | 0.33 | 28 |
| the same, with ranks that do not go round | 2 | 0.143, the owner | 5.10 (3.0) | 54.0 | 6.16 | 0.38 | 103 |
| `spike-full-half` | 2 | 0.091, a small tenant | 6.66 (0) | 59.4 | never | 0.56 | 336 |
| | 3 | 0.100, a small tenant | 5.92 (0) | 59.5 | 1.41 | 0.39 | 52 |

Two earlier runs had none of the changes, paced nodes and seed 1, on eight cores of a busy Intel VM. `spike-heavy-small` had a `contended_error` of 0.068, `working_s` 2.70 (2.0) and `regrow_s` 5.55.
`spike-full-quarter` had 0.271, for a small tenant, and a `working_s` of 19.8.

## What is left

- **`spike-heavy` still misses P4,** and by either side. In the first of those runs the home had only three machines, so the spare was not kept, and two receivers took seven of the nine threads.
  The ranks reached 0.89, and the borrower lost their gaps, as the arithmetic above says. In the second the ranks fell from 0.88 to 0.77 after half a minute, for no reason that was found.
- **Growing back** takes about 1.2 s for each thread that one link receives, and the planner sends two at a time. Even parts on six machines take four such threads on each of two links.
- **`spike-solver`.** Its figure is spoiled. The spike's jobs were due to end at 200 s and ended at 210, so the judged time ran 7 s past the end of the other jobs, and that window is the worst. Why they ended late was not traced.
  The owner also had about half its share for the first 10 s, while its ranks were ordered to move 36 times as their uneven work became known. After that it had about 11 of 12.3 CPUs.
- **Small tenants in `spike-full`.** They wait up to a second for memory twice: as the spike begins, when the owner has taken all that was free, and as it ends, when resumed threads have.
  The margin is kept only by suspending, so a burst can use it up. A reserve that only small tenants may draw on would end that, and is not built. Starting their jobs costs them about as much.
- **Late lapses in `spike-full`.** The owner's next jobs do not start where its last ones ended, so the borrower's threads are evicted for them, 140 to 200 in a spike. That probably makes the late lapses, and was not shown.
- **`spike-wide`** sends its 1.4 GiB at under half the links' speed. That was not traced.
- **The cost of a large move** was not worked on. In `spike-heavy` the nodes took about 9 CPU seconds for 3 GB, and the borrower's threads paused for at most 13 ms.
