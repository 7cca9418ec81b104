# Long URLs passed the limit on the catalog

**How it showed.** A tenant put 420 MiB into the catalog, against its 128 MiB, in the names of buckets.

**Found by.** An independent tester of the guards between tenants, at 8d25f939.

**Cause.** A job's stores were charged for only some of their fields, and only after the job had been admitted.

**Fix.** The record is charged at its encoded length, from its submission. A URL is at most 16 KiB.

**Test.** `tests/cases/tenants/long-urls-pass-the-catalog-limit.py`.

**Cost.** None.
