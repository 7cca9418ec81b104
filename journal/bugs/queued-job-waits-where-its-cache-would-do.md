# A queued job waited for quota that its own cache could have freed

**How it showed.** It wrote 70 MB and allocated 160 MiB, beside a lasting job. It waited for that job, where a plain one shed its cache and succeeded.

**Found by.** An independent tester of the queue.

**Cause.** A thread shed its cache only on a refusal, which a job from the queue no longer gets.

**Fix.** It sheds the cache once its request for a little more than it needs has been refused, which is before any such wait.

**Test.** `tests/cases/queue/queued-job-waits-where-its-cache-would-do.py`.

**Cost.** A thread that would just have fitted beside its cache sheds it too.
