# One large write to standard output was cut short

**How it showed.** A program printed 3.4 MB with one `write`, and did not look at the count. The job succeeded with only the first MiB.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The worker took one MiB and returned. Linux never returns a short count for a file or a blocking pipe, so many programs do not loop.

**Fix.** The call goes on in pieces until all is taken. The count so far is in the thread's record, so a call that blocks, moves or is restored goes on where it stopped.

**Test.** `tests/cases/programs/big-write.py`.

**Cost.** The thread's record changed, so its version was raised.
