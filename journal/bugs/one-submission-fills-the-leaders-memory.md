# One submission filled the leader's memory

**How it showed.** An input with a name of 250,000 letters, for a folder of 10,000 files, took the leader past 2 GiB.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** The name was copied for each file before the list's size was checked.

**Fix.** A list is counted as it is made, which also covers queued jobs that are on record. A name is at most 4,096 bytes, and a tenant's submissions list stores four at a time.

**Test.** `tests/cases/tenants/one-submission-fills-the-leaders-memory.py`.

**Cost.** A submission that gets no turn within 9 s is admitted, and listed afterwards.
