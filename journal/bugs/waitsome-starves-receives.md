# `MPI_Waitsome` never completed a receive beside a send

**How it showed.** A rank that waited for either its send or an order to stop never heard the order, and sent for ever.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** No mail was read while any request in the list was complete, and a send always is.

**Fix.** `MPI_Waitsome` and `MPI_Testsome` look for mail in one of every 16 calls that leave a request pending.

**Test.** `tests/cases/mpi/waitsome-starves-receives.py`.

**Cost.** Each such look is one entry in the log.
