# A cancelled `MPI_Issend` could never be waited for

**How it showed.** `MPI_Cancel` accepted a synchronous send that nobody received, and `MPI_Wait` then hung.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Cancelling did nothing to a send.

**Fix.** The sender asks the receiver to forget the offer, which it does unless a receive has matched it. So that the receiver hears, every wait listens to anyone in a program
that links both `MPI_Cancel` and a synchronous send. A standard send that is cancelled completes at once from a copy. The wait still needs the receiver to make some MPI call.

**Test.** `tests/cases/mpi/cancelled-issend-hangs.py`.

**Cost.** Every wait of such a program is logged.
