# Exited threads' mail kept out another tenant's job

**How it showed.** On each node an exited rank kept 160 MiB of mail for one that slept. A job within its tenant's share never started.

**Found by.** A developer, by reading.

**Cause.** Such mail was unloaded only for a request that waited on its node.

**Fix.** It is also unloaded for another job's unborn or suspended thread that no node has room for. Doing so for the job's own threads failed: the mail left again before its receiver's turn came.

**Test.** `tests/cases/queue/exited-mail-keeps-out-an-owner.py`.

**Cost.** The job waits for the mail's turn, which is 10 s and a second for each 10 MiB.
