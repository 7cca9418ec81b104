# A file that was written until a small limit was lost

**How it showed.** With a limit of 20 MiB, a job wrote a result until `EDQUOT` and exited. It failed, with none of the file.

**Found by.** The author of [the fix for larger limits](file-written-until-the-limit-is-lost.md).

**Cause.** A thread accepted its first 48 MiB unasked, and those could not be delivered.

**Fix.** Once a thread's results outgrow half of what its tenant had left at the job's start, it asks the leader what is free now, and logs the answer. A write that does not fit gets `EDQUOT` (`storage_limit.rs`).

**Test.** `tests/cases/files/file-written-until-a-small-limit-is-lost.py`, with three limits.

**Cost.** A temporary file in the job's folder counts too. Each refused write takes a call to the leader and 5 ms.

Results that [pass the limit only together](small-results-pass-the-limit-together.md) were dealt with later.
