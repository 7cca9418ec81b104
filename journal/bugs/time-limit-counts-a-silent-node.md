# `--time` counted waits for the cluster

**How it showed.** A job that needed 6 s ended with 124 under `--time 20s` while two nodes were away. So did one that waited for a large file, and it gave no reason.

**Found by.** An independent tester of the queue.

**Cause.** The clock ran if any one thread was on a node that was heard. Nodes retried chunks in silence.

**Fix.** The clock stops while any thread waits for a node, a disk, a store, memory or the leader (`state::held_up`). Such a time still counts as far as the job uses CPU in it, so nobody computes for free. Nodes report threads that wait for large files.

**Test.** `tests/cases/queue/time-limit-counts-a-silent-node.py`, `tests/cases/files/wait-for-a-chunk-has-no-reason.py`, `tests/cases/queue/held-up-job-computes-for-free.py`.

**Cost.** A job that hangs idle while it is also held up does not time out until that is over. Ranks that poll meanwhile, and work that a crash repeats, still count.
