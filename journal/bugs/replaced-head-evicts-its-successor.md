# A replaced head that came back threw its successor out of etcd

**How it showed.** The old machine's power returned after its head had been replaced at a new address. The two members removed each other every 2 s, and the loss of one more head stopped the cluster.

**Found by.** An independent tester of the operator's tools.

**Cause.** [An earlier fix](replaced-head-leaves-a-dead-voter.md) had a joining member remove any that its flags do not list, even one that was running.

**Fix.** It first asks that member. If that answers, it does not join, and says why.

**Test.** `tests/cases/operator/replaced-head-returns-and-evicts-its-successor.py`.

**Cost.** A replacement takes 2 s longer. If the successor is down when the old head returns, the old one takes its place until it is stopped.
