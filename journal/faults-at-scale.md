# Checking a history among a thousand nodes

**Problem.** `spike-1000-faults` checked only answers, paused its tenth instead of cutting it off, and had a `share_error` of
0.40 to 0.72. The checker of [the campaign](faults.md) had only ever seen five nodes.

## Whom to watch

| option | why, or why not |
|---|---|
| A beacon in all 200,000 threads | One sweep would be 800,000 reads of other processes' memory. Not built. |
| The campaign's program on every node | Its every step waits for two disks, and the nodes' side of that is not paced. It would be another benchmark. Not built. |
| A few of the campaign's jobs, wherever the planner puts them | Twelve nodes killed in a thousand would mostly miss them. Not built. |
| **The same, moved into each fault's way** | Built. At 100 nodes each run saw 1 to 10 rollbacks and 10 lapsed leases. |

The checker is unchanged, but for one more way to learn a tenant's weight. Its P4 compares tenants that contend throughout, so
it misses the spiking tenant and CPU that nobody got. `share_error` has both, and the run must pass on each.

**The first witnesses could not see a missing fence.** With `skip-fence` planted, a run at 100 nodes passed. A talker that is cut off soon waits for
its log, lease or no lease, so there was nothing to see. Threads that only spin now go with the talkers, and the same bug showed as two copies at once.
The campaign's other planted bugs have not been tried at this size.

A namespace for each node would overflow the kernel's table of neighbours, and the campaign's firewall tracks every connection.
So nodes are cut off by two stateless rules: nothing that their groups send arrives, and nothing reaches their addresses.

## Shares

We first suspected the figure. It was right: the time until lost threads are back was already left out, capacity was that of the
nodes that were left, and replay counted as received. The 0.40 and 0.72 came from faults dealt by hand, of which the harness knew nothing.

All of these are `spike-100-faults`, one run each, on an 8-core VM that was otherwise idle and often crowded by the run itself.
No run broke P1, P2 or P3, gave a wrong answer, or lost a healthy node's lease.

| run, in order | `share_error` | among the steady tenants | moves after 108 s | jobs over, s |
|---|---|---|---|---|
| the witnesses' CPU counted against the others | **0.124** | 0.066 | 25,000 | 152 |
| their weight counted instead | 0.080 | 0.035 | 10,000 | 128 |
| the machine lost for good; pooled backlogs; all births paced | 0.061 | 0.033 | 24,000 | 156 |
| neither of the last two; giving up a chase after 3 s | 0.086, 0.073 | 0.065, 0.051 | 7,000, 18,000 | 128, 152 |
| the same, after 6 s | 0.099, **0.114** | 0.045, 0.069 | 21,000, 16,000 | 152, 146 |
| with pooled backlogs | 0.054 | 0.033 | 20,000 | 144 |
| and rebirths paced | 0.064 | 0.026 | 18,000 | 144 |
| a rest in place of the chase | 0.068, 0.048 | 0.042, 0.030 | 12,000, 5,000 | 144, 124 |

Before any of them, without witnesses and with a pause for the cut, it was 0.103. Four later runs, on a planner that had changed in other ways too,
gave 0.077, 0.038, 0.081 and 0.062.

**Rebirths came in a burst.** A worker sets threads up as fast as it is told to, and then runs none until it has paid. One tenant that
lost half its nodes got 44 nodes' worth of CPU in one second, and then 1 to 5 for most of the next seven, where 10 were due. The burst
fell in the time that is left out and the payment did not, and its healthy threads stood still meanwhile. Now a node starts lost
threads no faster than its CPUs can set them up. At this size the gain is within the noise. It is there for the larger run, where
a small tenant can lose every node that it has.

## The storm was not the faults'

Through all the faults and both ends of the spike, each thread moved less than once. The storm came after 110 s, when the
grinders stop. What then wants CPU is a backlog of talkers, which is on a few nodes now and on others a second later. The tenant looks
far short, is spread, and looks short again: about 1,000 moves a second, nearly all of them for spreading.

- *Giving up the chase.* After two spreads with no calm spell between them, the next waited 8 s and then 30 s. Its first run was calm,
  and we believed it. The next five were not: the shortfall comes and goes, and passed for calm. It was never merged.
- *A budget with savings,* worked out on paper: what the faults leave unspent is enough for most of the storm.
- **A rest.** After a spread, a tenant is not spread again until it has had ten times the CPU that the moves cost it, or for 16 s.
  A node's coming or going ends the rest, and so does a jump in demand. That is a bound, whatever the cause. For 500 threads on six
  CPUs it is a third of a second, so it is only slivers of a CPU that notice. It roughly halved the storm, and the jobs ended no later.

## At 1,000 nodes

[past-scale-runs.md](past-scale-runs.md#faults) has the run. Two things in it are not mended.

- `fill` gives a dry node to the taker that lacks most, even if that one lacks nothing. When a hundred nodes came back, it gave ten to one small tenant, which was then evened
  out over 23. That was the 0.104. Skipping takers that are well over their share should mend it, and has not been tried.
- Each of the 49 jobs' ends is a jump in demand, which ends every tenant's rest. So the last seconds still had 28,000 moves in four.
