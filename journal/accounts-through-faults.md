# Accounts through faults

**The problem.** P4 leaves no time out. But the planner paused its accounts while nodes were silent or threads were being
restored, and the fault campaign left out other time again. So a debt from time that was left out was repaid in time that was
judged, and about one campaign in ten failed. With no time left out, shares were 6 to 22% off.

**The check.** A campaign is now judged in every sliding minute, with the same limit of 10%. It still prints the two old errors,
and a scenario's history is still judged by those. The new check is hard: outages can leave the lightest tenant 3.5 CPU seconds
in a minute, so a second and a half alone on one node is a miss.

## What was tried

Each row adds to the one above. The figures are the worst errors, in per cent, of campaigns of 1.5 minutes on new seeds, of all
four kinds. Each had cores of its own on a VM whose other cores and disk were very busy. The cores differ between rows, which
was a mistake: on two or three, workers queue for half the time and the kernel, not the weights, divides the CPU. The suite gives four.

| step | cores | errors | missed |
|---|---|---|---|
| 1. Never pause the accounts; a silent node serves nothing; no ceilings | 2 | 4.7, 6.8, 7.6, 12, 18, 25, 26, 43 | 5 of 8 |
| 2. A coupled job is owed CPU only as far as its threads ran or queued; the least weights keep their proportions | 3 | 5.4, 7.0, 12, 13, 15 | 3 of 5 |
| 3. [Placement by rule](placement-by-rule.md) | 3 | 1.5, 5.8, 5.9, 6.9, 35 | 1 of 5 |
| 4. Nodes report unsaved use to the next leader | 3 | 3.9, 4.1, 13, 14, 14 | 3 of 5 |
| 5. Small tenants are never packed, divide every node alike, and keep their copies together | 2 | 3.5, 5.9, 6.0, 6.9, 13, 13, 15, 16 | 4 of 8 |
| 6. Debtors are told apart at the bound; lost ranks are placed as a whole job | 4 | 1.5 to 7.4 | 0 of 8 |
| 7. A tenant keeps its part of a node while it is restored; light tenants follow heavy ones to an empty node | 4 | 0.4 to 5.0, and 13.7 | 1 of 14 |
| 8. In place of that, a spread tenant keeps its part of every node | 4 | 0.7 to 5.2, and 9.8 | 0 of 20 |

The 9.8% of the last row was not traced. These are the other causes, from traces of the planner beside the kernel's counts.

- **The ceilings had hidden the search's placements.** It left the light tenant alone on a node for 40 s, beside jobs that talk,
  whose estimated demand seemed to fill that node. Deleting the ceilings by itself made things worse.
- **That estimate put every spinning tenant in debt,** up to the bound, where they all looked alike. A large debtor was also
  forgiven fewer seconds than a small one, and a share that shrank for a moment cut the lags with it.
- **Each change of leader forgave a few seconds.** Nodes run on for a lease, and a new leader took their first reports as its
  zero. The errors walked at random and were never repaid. Now each piece of advice says how much use the saved lags cover, and a
  node reports the rest until it is saved. The first version lost it again, since a new leader does not yet know who contends.
- **The first rules packed a tenant of six threads** onto two nodes, which then failed together. That was the 35%.
- **One tenant's threads can be back seconds before the others',** if their checkpoints lie on other nodes. The light tenant once
  had 0.66 CPUs while the middle one had none. No repayment can mend that window. Step 7 had a node keep the part of a tenant that it was
  restoring. But seed 2429318400 left the light tenant alone on a node for 5 s, while a new leader waited out two dead nodes' leases. So now the
  planner names the tenants that are spread, and each keeps its part of a node for up to 10 s while it has no running thread there.

## What it costs

Step 8 idles CPU, and the campaign's check, which compares tenants with one another, cannot see that. It is a ceiling of a kind, but only
after a fault, only among spread tenants, and for 10 s at most. The spinners had a mean of 0.66 CPUs at step 6 and 0.65 at step 8,
and single campaigns range from 0.5 to 0.8, so these runs are too few to show its cost.

The ceilings also held back a light tenant that soaks up what coupled jobs cannot use. On 60 random loads on the model, step 1
raised the median `fair_error` from 0.103 to 0.120, the 90th percentile from 0.23 to 0.36, and the misses from 31 to 34. The worst
`idle` fell from 0.125 to 0.084.

Step 2 first applied to jobs that were only presumed to be coupled. Short jobs were then owed nothing, and the misses rose to 39.

Use can still be counted twice or not at all for about a second, when a node is killed or loses its session. Tenants that are
spread divide every node alike, so that costs them nothing.
