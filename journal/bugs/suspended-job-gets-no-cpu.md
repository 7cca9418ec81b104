# A coupled job was suspended for a small excess, and got no CPU

**How it showed.** Four ranks of 300 MiB were put on disk for a rival's threads of 200 MiB. They stayed there, with over half of the memory free.

**Found by.** An independent tester of fair share.

**Cause.** A claim by weight may take a tenant's excess, but a coupled job goes to disk whole. It then cannot come back, because all of it is more than its share.

**Fix.** Such a job is spared if suspending it would leave its tenant further from its share than it is, for as long as the claimant has enough threads running to use its share of CPU. The
claimant's own threads then take turns. One whose threads stand idle without the rest gets its memory as before.

**Test.** `tests/cases/shares/suspended-job-gets-no-cpu.py`.

**Cost.** Beside such a job an owner can have less than its share of memory, and otherwise waits 3 s longer for it.

**What is left.** The case passed three runs on idle cores, and failed one in the whole suite, so it is still expected to fail. The job was spared there too. But moves for memory left three of its ranks on one
node and both of the rival's threads on the other, nothing undid that, and each tenant was 23% short.

Two coupled jobs that do not fit together now [take turns](../memory-turns.md).
