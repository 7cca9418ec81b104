# A read that hung gave no reason

**How it showed.** `jobs` showed the job as running for as long as its shared folder hung.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Trouble was reported only when a read returned.

**Fix.** A read that makes no progress for 10 s is reported, and other nodes are asked for the range.

**Test.** `tests/cases/clients/hung-read-gives-no-reason.py`.

**Cost.** None.
