# Plain jobs beyond the quota were accepted while there was no room

**How it showed.** With all nodes stopped, three plain jobs of two threads were accepted under a quota of five.

**Found by.** An independent tester who checked a record of requests.

**Cause.** A plain job that finds no room is queued, and queued jobs count for no quota.

**Fix.** Such a job is marked in its history, and counts when a later plain job is judged.

**Test.** `tests/cases/queue/rebooting-nodes-let-jobs-pass-the-quota.py`.

**Cost.** Under a quota, a plain submission looks through its tenant's queue.
