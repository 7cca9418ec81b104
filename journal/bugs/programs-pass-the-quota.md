# Without userfaultfd, a small tenant's programs took whole nodes

**How it showed.** A tenant with a quota of 64 MiB ran ten sleeping jobs of a program whose file had 200 MiB. The copies took 1,000 MiB on a node of 512, and another tenant's job waited for ever.

**Found by.** An independent tester.

**Cause.** [An earlier fix](input-rots-without-userfaultfd.md) had each such worker hold the whole file. The node counted that only once it had weighed the worker, so workers that started together all saw the same free memory. No quota bounded it.

**Fix.** A worker keeps the file only up to the end of its segments, and loads the rest, such as debugging information, as it does an input. The node finds that length in the bytes whose digest it checks, and counts it from the worker's start.
Beyond 16 MiB each, a tenant's programs on a node must fit in its quota, or the job is given back with that reason (`node::kept_programs`). Such a job's first thread waits until the node has heard the quota.

**Test.** `security/large-programs-pass-the-quota.py` and `security/large-constants-pass-the-quota.py` in `tests/cases`.

**Cost.** It was not measured. Nodes with userfaultfd pay nothing. On the others, a program whose segments pass its tenant's quota by 16 MiB waits until that is raised. The bound is for each node, and apart from what threads are charged.
A move does not wait for the quota, so on a node that has heard it for none of the tenant's jobs, only free memory bounds the worker that it starts. A worker's greeting changed shape.
