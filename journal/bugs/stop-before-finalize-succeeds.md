# A solver that gave up with `STOP` succeeded

**How it showed.** Every rank of a Fortran program ran `STOP 'the solver diverged'`. The job succeeded, and the next in its pipeline ran.

**Found by.** An independent tester of MPI.

**Cause.** An exit between `MPI_Init` and `MPI_Finalize` failed a thread only if a script had started the program.

**Fix.** It always does. A rank that exits with 0 first waits for the others, so one that needs it still names its call, and nobody's work is cut short.

**Test.** `tests/cases/mpi/fortran-stop-before-finalize-succeeds.py`.

**Cost.** A program that merely forgets `MPI_Finalize` now fails, as it does under Open MPI.
