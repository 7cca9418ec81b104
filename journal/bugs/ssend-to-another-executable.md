# `MPI_Ssend` to another executable hung

**How it showed.** A script ran `master` on rank 0 and `worker` elsewhere. The master's `MPI_Ssend` never returned, though its receive was posted.

**Found by.** An independent tester of the clients.

**Cause.** A rank listened for synchronous sends only if its own executable linked one.

**Fix.** In `MPI_Init` the ranks tell each other what they link.

**Test.** `tests/cases/clients/ssend-to-another-executable-hangs.py`.

**Cost.** `MPI_Init` is a barrier.
