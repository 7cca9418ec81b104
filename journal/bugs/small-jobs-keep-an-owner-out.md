# Many small jobs kept another tenant out

**How it showed.** Sixty tiny jobs filled two small nodes with their workers. Another tenant's only job never started, and gave no reason.

**Found by.** An independent tester of the queue.

**Cause.** A tenant's share left its workers out, so the borrower had no excess.

**Fix.** A node's overhead beyond its reserve counts for the jobs that have workers there, in shares and in what a suspension frees. A thread that waits to start says so.

**What failed.** At first the overhead was divided among all jobs on the node. Those that had yet to start were then suspended, which freed nothing and never ended.

**Test.** `tests/cases/queue/small-jobs-keep-an-owner-out.py`.

**Cost.** None on nodes whose reserve covers their workers.
