# A job that its mail had stopped hung for ever, once a rank had moved

**Found by.** CI, in `mail/mail-past-quota` on a crowded machine.

**How it showed.** The job should have failed after 30 s at a standstill, and was still waiting after 100 s. The first guess was that crowding had only slowed it. But it hung in 6 of 15 runs on six cores, for as long as it was watched, and only in runs in which the planner had moved a rank.

**Cause.** Mail that moves without quota is a debt, and the ledger refuses other nodes' rooms until that is paid. The check for a hopeless job asked only whether the least refused request would pass the quota. In one run 1.7 MB was free, the debtor needed 18 MB, and another node needed 1.0 MB and was refused for the debt. So nothing could be granted, and the job was not thought to be past its quota.

**Fix.** The check adds the debts that the ledger puts before each room, by the ledger's own function.

**Test.** `tests/cases/mail/moved-mail-past-quota.py` moves two ranks of the stuck job. It hung in 3 runs of 3 before, and passed 8 of 8 after, as the first case did. Moving one rank, or four, showed the bug in 2 runs of 12.

**Cost.** None.
