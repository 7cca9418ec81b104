# An interrupted `run` left its job running

**How it showed.** Under `timeout`, `run` left without the job's files, and at times before its cancel was sent. An interrupted `run --detach` started its job and exited with 0.

**Found by.** An independent tester of the clients.

**Cause.** `timeout` signals its child and then its group, which counted as two interrupts. A detached run never told the canceller its job.

**Fix.** Signals within 0.5 s of a first SIGINT, or 10 s of a first SIGTERM, are part of it. The canceller keeps the request and the job in one state, and cancels once it has both.

**Test.** `tests/cases/clients/timeout-leaves-the-job-running.py` and `interrupted-detach-starts-its-job.py`.

**Cost.** A second interrupt counts only after that moment.
