# Empty files passed the quota of memory

**How it showed.** 500 ranks made 4,000 empty files each. Nothing was refused, and their honest workers were killed for memory that they had not asked for.

**Found by.** An independent tester of the guards between tenants.

**Cause.** Names, links' targets and times lie in the worker's own memory, and were limited only in number.

**Fix.** Past the first 64 KiB they are charged to their thread, as a heap is. A rename pays for the paths that it lengthens, and a removal is refunded.

**Test.** `tests/cases/tenants/empty-files-pass-the-quota-of-memory.py`.

**Cost.** About half a kilobyte of quota for each name. Jobs that an earlier release admitted are not charged.
