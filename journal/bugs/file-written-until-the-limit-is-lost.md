# A file that was written until `EDQUOT` was lost

**How it showed.** A job wrote a result until a write was refused, and exited with 0. It got status 125, and none of the file.

**Found by.** An independent audit, by reading.

**Cause.** Only stored chunks counted as storage. By the time that one was refused, the thread had 48 MiB more in memory, and delivering those passed the limit.

**Fix.** With each batch a thread says how much it may have to deliver from memory, and chunks leave room for that, for all of a tenant's threads. After a refusal chunks go one at a time, so the limit is used to within 2 MiB. Letting a delivery pass the limit was rejected, since the limit is a promise too.

**Test.** `tests/cases/files/file-written-until-the-limit-is-lost.py`. `written_files_stop_at_the_tenants_memory_and_then_at_its_storage` now expects the program's own status, where it had expected the bug's 125.

**Cost.** Each running thread with a large result holds up to 17 MiB of storage that it may never use.

[Smaller results](small-results-pass-the-limit-together.md) and [a new leader](new-leader-forgets-a-results-reserve.md) were dealt with later.
