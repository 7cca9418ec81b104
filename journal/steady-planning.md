# Planning for what lasts

**Summary.** The planner of [one objective](one-planner.md) broke P4 in one fault campaign in four, and on small nodes it never
stopped moving threads. The options were a rule for each symptom, or finding the wrong readings. We mended the readings, and removed
two earlier rules. Moves in `spike-10` fell from 10.8 a thread to 0.75, and its `fair_error` from 0.77 to 0.07.

Figures are from VMs of 8 cores. Three campaigns of 90 s ran on each at a time, which crowds them more than the tests do.

## Moves that cause moves

A node of 0.012 CPUs runs a worker a few times a second, so one report says little. The planner evened out that noise by
moving threads, and the moves spoiled the next reports.

| `spike-10` | `fair_error` | moves a thread |
|---|---|---|
| As it was | 0.25, 0.77 | 6.2, 10.8 |
| A move is charged its 2 ms of CPU, and not only its bytes | 0.059 | 2.6 |
| And moves follow a job's usual spread of demand, while weights follow the present one | 0.064, 0.072 | 0.72, 0.78 |

`spike-100` went from 0.147 and 2.4 moves to 0.056 and 0.76. The model's 50 stories also became less a matter of luck: on three
seeds one failed, where six had. Random loads on the model did not gain: 74 of 150 missed, against 67 without the last row.

We also tried discounting unevenness that had only just got worse. Regrowth is exactly that, and it became several times slower.

## Shares through faults

| what was wrong | how it showed | the mend |
|---|---|---|
| A thread that lost its node was counted as ended. | After a fault its job was taken for one of short threads, and never moved again. | Only an exit counts. |
| A new leader took nodes that it had not heard from to be serving. | Debts from the outage were repaid afterwards, by 13%. | Such time is left out. Debts can be paid in it, but not run up. |
| The fit gave weights to silent nodes, and chased CPU that did not exist. | Every multiplier rose to its bound, where all are equal. | It divides what the serving nodes have. |
| A small tenant had all its threads on one node. | It got nothing while that node was away, and too much when it was back first. | Having a node to itself costs a small tenant a twentieth of it. |
| The forecast kept room for a tenant that had gone quiet. | Another was packed onto two nodes, and was 20% short for ten seconds. | Nobody gives up a machine that it is entitled to now, and one that lags is planned for at its target. |

Two ceilings that had been added for the campaign were removed, since they held the light tenants and could not feed the heavy one.

Campaigns that broke P4, as those changes were made: 3 of 12; 2 of 16; 1 of 18; 3 of 39; 2 of 30; 1 of 27. The judge was
[corrected](the-judge.md#two-errors-in-the-judges) before the last two of those, and that explains two of the three failures before them.
[The results](past-results.md) have the count for the final planner.

## Other readings that were wrong

- **The account favoured whoever was waking.** Each slice of time was divided among the contenders of that slice, but a report spreads
  use over its whole period. What they lack between them is now written off slowly instead. `share-sleepers` went from 0.38 to 0.08.
- **A borrower's home was swollen at its start,** when its forecast was still nothing. The demo's borrower was never packed in 6 runs, and now always is.
- **A borrower that had every node for half a second was not thought to have been pushed back,** though its threads had been spread for that share.
- **A tenant that moved its sleeping threads without pause** had a demand that flickered between 2 and 2,000. A fall was dated back over slices that never had that demand,
  so it seemed to be due nothing, and got 6 to 11% too little. One run in about fifteen then gave it 20% too much. We blamed the CPU of the moves, and built a brake for them that changed nothing.
  The cause was a negative demand on a node that most of its threads had left since its report. The search then sent its neighbour's threads away.
  On a machine with no cores to spare such a tenant still gets up to 13% less for its workers, because it [pays](charging.md) for the node's part in its moves.
- **A job of short children** was read at a third of its demand, since its threads had ended before their node reported. It now wants its recent peak.

## The time to plan

A plan with nothing to mend spent its whole budget of 60,000 tries on finding that out. The budget is now 40,000, and the search
ends after 8,000 in a row without a gain. That halved a quiet plan for 1,000 nodes.

## Changes that one test prompted

- **The price of a small tenant's having a node to itself** was added for the fault campaign, and chosen by trial. On 150 random loads it made no difference:
  prices of 0, 0.03 and 0.15 gave 75, 75 and 76 misses. Its part in the campaign's gain was not measured by itself.
- **A borrower gets used to a larger share in 1.5 s,** where it took 5 s. In a story of 300 nodes it had had them all for 8 s, and was not packed.
- **The search tries a few destinations in the same rack.** In a story of 200 nodes, more than the allowed 440 threads had crossed racks.

## Tried, and not kept

- Holding a tenant that is ahead only if the fit expects it to get too much: 74 misses of 150, as without it.
- Placing a small job by what a node's contenders would lose: the owners' stories failed 3 times in four seeds, against 4.
