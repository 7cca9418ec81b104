# Tasks on disk filled idle CPUs

**How it showed.** A borrower's tasks were suspended for an owner that slept. Its next array waited for CPUs on an idle cluster.

**Found by.** An independent tester of the queue.

**Cause.** A task that no node reported was taken for one that is starting, and so for a CPU for each rank.

**Fix.** A task that is wholly on disk counts for none.

**Test.** `tests/cases/queue/tasks-on-disk-fill-idle-cpus.py`.

**Cost.** None.
