# A send from a thread-local's destructor aborted the job

**How it showed.** A client in a `thread_local!` sent a `Sender` as it was dropped, and the job ended with status 134.

**Found by.** An independent tester.

**Cause.** [A fix](refused-value-keeps-a-channel-open.md) had given the SDK a thread-local with a destructor, which had run by then.

**Fix.** That one has no destructor.

**Test.** `tests/cases/mpi/request-from-a-thread-local-aborts.py`.

**Cost.** None.
