# Reservations before weights

**Summary.** A tenant whose threads cannot catch up later, such as a coupled job, was often 10 to 40% short although its threads fitted
on their nodes. We tried serving such tenants first, from reservations, in place of giving them large weights. It kept P4 no more often
(73 to 76 misses in 150 loads, against 71 to 76), so weights stayed. It was built in `713d6f9` and retired in `eb68a14`.

This was the third design for P4, after [ten rules](fair-share.md) and [one objective](one-planner.md). It ran only on the model.

## Why it was tried

The planner says "this goes first" by a weight hundreds of times the others. Two such tenants on one node then share it in a ratio
that means nothing. In seed 116 a rank with weight 3.5 stood beside three tenants of short jobs with 427 each.

So, as in dmClock, each node was sent two things for each tenant. A reservation was served first, and split coupled jobs had
precedence among reservations. Weights divided only what was left.

| seeds 0 to 149 | misses | short jobs | spawning | naps | coupled | coupled, with faults |
|---|---|---|---|---|---|---|
| Weights | 75 | 24 | 14 | 7 | 15 | 14 |
| Weights, with a steeper response to lag | 78 | 27 | 11 | 6 | 16 | 13 |
| Reservations, all alike | 73 | 23 | 13 | 7 | 16 | 11 |
| Reservations, split jobs ten times heavier | 75 | 23 | 14 | 8 | 16 | 11 |
| The same, a hundred times heavier | 76 | 19 | 16 | 10 | 18 | 11 |
| The same as ten times, with 15% more held idle for them | 79 | 25 | 18 | 10 | 10 | 13 |
| The same, with a kernel that never lets a borrower crowd them, and 10% of slack in placing | 72 | 28 | 15 | 9 | 6 | 10 |

The columns give the kind of the worst tenant in each miss, and a few are of free threads.

## What it showed

Whatever helps one kind of tenant on a node takes from another that cannot catch up either, and the seed then misses by that one.
The order of service is not the cause. These are:

- **P4 leaves a tenant that wants less than its share no way to recover.** It must run at 90% of its best speed in every minute, through
  its own moves, its neighbours' bursts, and nodes that deliver 70% of a CPU. Seeds 43, 75, 76, 77 and 129 are such.
- **A coupled job's demand is underestimated** when its links or a slow node hold it back, so no debt is ever recorded: seeds 106, 116 and 129.
- **A rank that replays alone leaves the others idle** for tens of seconds: seeds 9, 20, 90 and 122. The model recovers every job thread by thread,
  where the runtime now rolls a coupled job back as a whole, so it is too gloomy here.
- **Jobs shorter than a report** are placed and weighed on guesses. Half of those misses were [the judge's error](the-judge.md#two-errors-in-the-judges).
