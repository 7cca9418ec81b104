# A script hid `MPI_Abort`, and one run took another's messages

**How it showed.** With `./solver | tee log`, a job whose solver aborted succeeded, and published half a result. In a sweep, the aborted rank's script began the next run, and the other ranks finished the first with its messages.

**Found by.** Two independent testers, of programs and of clients' histories. Writing the tests showed that a run which ends well also left its unreceived messages to the next.

**Cause.** An abort only exited its process, which fails a thread only if that is its first. Mail belongs to the thread, and a frame did not say which run had sent it.

**Fix.** `MPI_Init` and `MPI_Finalize` tell the worker where a run begins and ends. If a later process of a thread ends in between, in whatever way, the thread fails with its status. Frames carry their run's number, and older ones are dropped. Runs take turns on two ports, so a rank that is still in `MPI_Finalize` cannot read the next run's.

**Test.** In `tests/cases`: `mpi/script-hides-a-broken-run.py`, `mpi/run-takes-an-earlier-runs-messages.py`, `clients/second-mpi-run-of-a-script-hangs.py`, `history/mpi-abort-under-a-script-succeeds.py`, `programs/mpi-abort-in-a-script-succeeds.py` and `programs/aborted-mpi-run-takes-the-next-runs-messages.py`.

**Cost.** The library is linked statically, so a program must be built again. After a crash, what is still in a pipe is lost. An abort first yields a few times, so that `tee` passes its message on.

**What failed.** A port for each run was not built, since unread mail and each pair's streams would have stayed for good.
