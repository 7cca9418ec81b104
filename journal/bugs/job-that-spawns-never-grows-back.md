# One short child a second kept a job off a node

**How it showed.** Six long ranks stayed on one of two nodes after an undrain, 33% short.

**Found by.** An independent tester of fair shares.

**Cause.** The whole job counted as fleeting, by how many of its threads ended, and no thread of such a job is moved for CPU.

**Fix.** A job is fleeting only if children are also over 15% of its threads that want a CPU.

**Test.** `tests/cases/shares/job-that-spawns-never-grows-back.py`.

**Cost.** None was measured. The long ranks of a job whose children do more than that are still not moved. Its children go to the idle nodes instead.
