# An MPI wait for ranks that had ended hung, unless it named one

**How it showed.** Every rank but one exited without `MPI_Finalize`. A receive from `MPI_ANY_SOURCE`, `MPI_Waitany` and a loop of `MPI_Test` then waited for ever.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** All of these ask the gate for anyone's message, and that never reports an end.

**Fix.** When such a call has heard nothing for a while, it asks by name whether the ranks that could end it have ended, and fails if all have. It stops at the first that has not.

**Test.** `tests/cases/mpi/waiting-for-ended-ranks-hangs.py`.

**Cost.** A rank that waits for anyone wakes after a second, and then once a minute or when its job stands still. A rank that only polls for ranks that left without `MPI_Finalize` now fails, as it does in Open MPI.
