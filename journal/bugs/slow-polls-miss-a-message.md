# Slow MPI polls can miss a message after many quick ones

This bug is open.

**How it shows.** A rank polled 20,000 times at full speed, and then twice a second. For 18 s it did not see a message that had been sent. The standard allows such a delay, but Open MPI has none.

**Found by.** An independent tester.

**Cause.** Each look for mail is logged, so a poll that keeps failing looks only once in up to 256 calls (`mpi/src/engine/progress.rs`). That counts calls, and not time.

**What was considered.** Reading the clock is logged too, and takes more room than the look that it would save. A lower bound only shortens the delay. A whole fix would have the log count a run of empty looks in one entry,
which changes how logs are cut and replayed. It has not been built.

**Test.** `tests/cases/mpi/slow-polls-miss-a-message.py`, which is expected to fail.
