# A new leader spread a packed borrower out again

**How it showed.** After the controller restarted, a borrower that had shrunk onto two nodes was on all four for good.

**Found by.** An independent tester of fair shares.

**Cause.** The part of the cluster that a tenant was used to was not saved, and was guessed only above 32 nodes.

**Fix.** It is saved with the lags, and the guess is gone. With that alone the model's borrower was spread and then packed onto other machines, since a new planner doubts all demand at first. So one that takes over believes it at once.

**Test.** `tests/cases/shares/new-leader-unpacks-the-borrower.py`, and `a_borrower_stays_packed_under_a_new_leader`.

**Cost.** The catalog has a new record. It is written at most once a second, while tenants contend.
