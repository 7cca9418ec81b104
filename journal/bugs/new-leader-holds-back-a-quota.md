# After a change of leader, one lost thread held back all of its tenant's quota

**How it showed.** A thread waited for a node that was down, and the leader changed. The tenant was far within its quota, but its other jobs got no memory, and new ones did not start.

**Found by.** An independent tester.

**Cause.** A lost thread is restored without asking for quota, so the ledger holds back what it had. Only the old leader knew how much that was, and the new one held back everything.

**Fix.** For each tenant with a quota, the leader saves a bound on what it has leased and is owed (`protocol::ledger::bounds`). A new leader learns what the living nodes have leased, and holds back the rest of the bound.
That also covers a node that dies together with the leader. To bound each lost thread by the largest node would have needed no record, but would not have helped a tenant whose quota is less than that node.

**Test.** `tests/cases/promises/new-leader-holds-back-a-quota.py`, and `a_new_leader_holds_back_only_what_its_predecessors_bound_leaves_for_the_lost`.

**Cost.** A bound moves in steps of 1/16 of the quota, and a grant that passes a step waits for a commit to the catalog. That was not measured. A new leader holds back up to 1/8 of the quota too much until the lost threads are restored. The catalog has a new kind of record.
