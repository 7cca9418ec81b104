# One failed checkpoint and a crash cost a cancelled job its files

**How it showed.** A holder restarted during a cancelled job's slow checkpoint, and the owner during the delivery. `fetch` failed with none of the 64 MiB.

**Found by.** An independent tester.

**Cause.** [The wait for a slow checkpoint](slow-checkpoint-costs-a-cancel-its-files.md) ended at the first failure, even if the next try was being written.

**Fix.** It goes on while a try is being written, for up to three tries. Only those count that are under way when a wait of 10 s runs out, since a holder that restarts fails many in a second.

**Test.** `tests/cases/promises/retried-checkpoint-costs-a-cancel-its-files.py`.

**Cost.** A job whose checkpoints cannot succeed ends after 40 s, or three slow tries.
