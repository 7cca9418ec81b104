# `logs` followed a running job though it was not asked to

**How it showed.** With a round trip of 100 ms and a line every 10 ms, `logs JOB | tail` never returned.

**Found by.** An independent tester of the clients.

**Cause.** It stopped only at an empty page, and the job always printed more meanwhile.

**Fix.** Each page's reply says where the log ends. `logs` stops once it has passed the end that the first one gave.

**Test.** `tests/cases/clients/logs-of-a-running-job-never-returns.py`.

**Cost.** The route has a new header.
