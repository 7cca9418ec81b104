# A rank waited for ever for one that had finalized

**How it showed.** Rank 1 called `MPI_Finalize` while rank 0 waited for its message, and the job stood still. If rank 0 was in an `MPI_Allreduce` of eight bytes instead, that took the last barrier's message for an operand.

**Found by.** An independent tester of MPI.

**Cause.** Only a thread's end told others that a rank had gone, and a rank in `MPI_Finalize` lives until all are. That barrier was an ordinary collective.

**Fix.** The first time that a rank waits for another, it asks to hear when that one leaves. The last barrier has frames of its own. An error in `MPI_Ssend` now names that call.

**Test.** `tests/cases/mpi/waiting-for-a-finalized-rank-hangs.py` and `calls-that-meet-a-finalized-rank.py`.

**Cost.** Two short messages for each pair of ranks of which one has waited for the other. The waits in `MPI_Finalize` are logged.

**What failed.** Telling every rank was not built, since that grows with the square of the ranks. Polling for a finalized rank is no error, since a right program may do so while it finishes its own work.
