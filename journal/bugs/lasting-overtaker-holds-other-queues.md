# A large queued job held up other tenants for as long as an overtaker ran

**How it showed.** A queued job needed most of the cluster, and a long job had overtaken it. A third tenant's array never started, with four fifths of the memory free.

**Found by.** A developer, by reading.

**Cause.** Room was kept for the large job until its overtakers had ended, which they need never do.

**Fix.** A hold lasts 30 s. Jobs that outlast it are no longer counted on to end, so no room is kept while they alone keep the job out. Each later hold is as long as all the time since the first.

**What was not built.** Never holding a tenant that is within its share would starve the large job behind an endless array. So would holds of one length, if the tasks were longer.

**Test.** `tests/cases/queue/lasting-overtaker-holds-other-queues.py`.

**Cost.** A large job behind an array of long tasks may wait for a few more rounds of them. A new leader begins with a short hold again.
