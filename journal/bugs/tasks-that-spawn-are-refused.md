# Tasks were refused spawns for what other tasks held

**How it showed.** Of 100 tasks that each spawned four children, about 30 failed under `--max-memory 200MiB`, and 99 under `--max-threads 20`.

**Found by.** An independent tester of the queue.

**Cause.** Only a request for memory waited for the tenant's other jobs, and the queue learnt only a task's bytes. So it filled the quota of threads, or the allowance of workers, with parents.

**Fix.** A spawn of a job from the queue waits as an allocation does. The search for a deadlock counts threads and workers too, a job that [gives way](jobs-wait-for-one-anothers-quota.md) frees both, and the queue learns how many threads a task has.

**Test.** `tests/cases/queue/tasks-that-spawn-are-refused.py`.

**Cost.** A job whose spawn waits may be put on disk although its children were about to exit.
