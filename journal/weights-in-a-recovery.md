# Weights in a recovery

**The problem.** Fault campaigns were usually 1 to 3% out, but now and then 9%, and once 13%. A log of every plan was set beside the
kernel's counts. On four cores of its own a campaign seldom shows anything, so three ran at once on eight, where recoveries are slower.

## Causes

Most large errors were one event of two to six seconds. Repayment cannot mend that, since the worst minute ends before it begins.

- **A multiplier that was fitted to win a scrap won the whole node.** Stalled jobs seem to fill most nodes. A tenant that was missing from the
  only other one had its weight raised 28 to 45 times. The stalled jobs used nothing, so it took it all. Once the leader stalled just then, and the
  error was 15.6%. CPU that others leave is now divided among spread tenants by their targets, and so is all of a silent node.
- **A node that had just joined had no weights.** After a blackout all nodes joined and were given threads, and the leader was killed 0.3 s later. For four
  seconds the tenants had equal parts, and the error was 18.0%. That run had no log of plans, so the cause is inferred. Such a node is now sent the tenants' own weights.
- **Lost ranks had no demand in the plan.** With five of six ranks lost, tenants of weights 1, 2 and 3 were sent equal weights.
- **Tenants ceased to be spread as they came back.** They were presumed to be coupled, or their demand dipped, or a new leader did not yet believe it.
  A job now counts as coupled for this only once it has waited, and stays spread until its demand has halved.
- **The part that a node keeps for an absent tenant leaked.** It was dropped once a worker had started, though the restore took seconds more. It also earned the
  node credit, which gave the others a quarter more. And the absent tenant's weight could be 30 times theirs, for it to take the node on arrival.
- **Each new leader repaid the same saved lag again,** for the two seconds before it had counted the nodes' unsaved use. It now waits.
- **An outage was owed to whoever's demand was seen.** Dues are now reckoned on at most a quarter more than the cluster served.

## Campaigns

Each row adds to the one above. The seeds are the suite's and new ones. A seed does not fix the timing, so there are too few runs to
tell what each remedy gains by itself.

| step | worst share of each campaign, in per cent |
|---|---|
| before | 3.6, 5.6, 6.0, 9.0 |
| lost ranks have demand | 15.6 |
| dues on what was served, no leak, and no presumed coupling | 4.2; and 2.7 to 7.8 in nine runs of a draft without the row above |
| slack goes by targets, and a new leader waits | 1.3, 1.7, 2.3, 3.1, 4.1, 4.9 |
| jobs stay spread | 3.6, 4.5, 6.3 |
| silent nodes go by targets, and a lag shrinks with its share | 3.5, 3.7, 4.6, 5.0, 6.2, 18.0 |

That last build had 1.2 to 1.5% on the suite's four fixed seeds, each on four cores of its own. The weights for a node that has just joined came after it.

## Other loads

These are the misses among 120 loads on the model (`--fit 24,16`). Any change moves the count by about four.

| change | seeds from 7000 | from 9000 |
|---|---|---|
| none | 62 | 63 |
| dues on exactly what was served, alone | 67 | |
| a sleeper's weight allows for the others that go first on its node, alone | 55 | |
| both | 62 | |
| both, and the governor believes a waking worker at once (not kept) | 60 | |
| both, and a tenant that stops contending drops the common part of its lag (not kept) | 59 | |
| that, and the bound on a lag follows its share within 1.5 s (not kept) | 58 | |
| in place of the last, a lag shrinks with a share that collapses | 55 | 63 |
| the same, with dues on a quarter more than was served | 69 | |
| the same, but the common part is kept, with the remedies above | 54 | 59 |

The common part must be kept, since it cancels the use that a report spreads over a nap's edge.

A lag was bounded by twice the share, so that a dip forgave nothing. After a lasting fall that is six seconds, which is all that a minute allows. The first comers of
`share-fifty` repaid that much, and were 10% short: 0.105 before, and 0.101 now that a lag shrinks with a share that falls to under a quarter. Cutting the bound to three
seconds after such a fall left them 15% over, and was undone, though the last row of campaigns had it. Their excess is about twelve seconds, so it must be prevented.
These are single runs of a debug build, cut to 68 s.

**What is left.** In 22 of the 62 misses, the worst tenant was a light one that took what others could not use. But holding it back would mend only about four
loads, since in the rest some other tenant is short too. Those that were traced were a matter of placement: two threads that go first on one small node,
a napper on a node that is too small, packed tenants with no node in common, and a coupled job that replays after a crash.
In campaigns, a tenant whose threads take six seconds to be restored on every living node still costs 6%. Its rivals keep to their own parts meanwhile.
