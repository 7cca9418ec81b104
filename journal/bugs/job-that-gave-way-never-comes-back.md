# A job that had given way never came back

**How it showed.** A job that needed 310 MiB stayed on disk with 340 free. Another, which had given way for its mail, needed nearly the whole quota to return.

**Found by.** An independent tester of the queue.

**Cause.** No job came back while any other waited for quota, even one that could not use what was free. A job's need for mail was taken to be all that the others held.

**Fix.** Only a waiting job that fits goes first. A job that gave way for mail returns once it could double that mail.

**Test.** `tests/cases/queue/job-that-gave-way-never-comes-back.py`, `tests/cases/queue/job-that-gave-way-for-mail-needs-the-whole-quota.py`.

**Cost.** Such a job may stand still, and give way, more than once.
