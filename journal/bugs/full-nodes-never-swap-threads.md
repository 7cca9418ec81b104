# Threads on full nodes never changed places

**How it showed.** With memory 70% full, a light tenant kept the larger of two nodes. The tenants were 100% over and 50% short for good.

**Found by.** An independent tester of fair share.

**Cause.** A moving thread takes memory at both ends, so an exchange needs room for one more thread on one of its nodes.

**Fix.** [The search](../redress.md) also tries exchanges that fit only once both are made. If nothing else helps, and one would halve what tenants lack, it is made once its lack has cost three times as much
as a move. The leader suspends one thread, and for 5 s lets it resume only on other nodes. The ordinary rules meanwhile give its place to the other. A coupled job never goes that way, since all of it would stop.

**Test.** `tests/cases/shares/full-nodes-never-swap-threads.py`.

**Cost.** That thread is checkpointed, and stands still for some seconds. One thread in the cluster goes at a time.
