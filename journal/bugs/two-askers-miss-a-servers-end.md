# Two OS threads that wait on channels missed the end of a server

**How it shows.** After a preemption, two OS threads each waited for the answer to a request whose server ended without decoding it. Neither got `RecvError`.

**Found by.** An independent tester.

**Cause.** A receiver [asks after the server](request-to-an-ended-thread-hangs.md) when its wait times out because the job stands still. Pthreads that take turns at looking for mail never get that timeout (`find_message` in `worker/src/thread/linux/receiving.rs`).

**What was considered.** The wait for news could end such a receive. But it also ends for any mail, and MPI takes that timeout to mean that the job stands still.

**Fix.** A wait for news that a stall ends is logged as such. Each receive that was waiting for a stall then times out.

**Test.** `tests/cases/mpi/two-askers-miss-a-servers-end.py`.
