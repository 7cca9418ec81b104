# `run` failed if its streams were non-blocking

**How it showed.** With a slow reader, `run` exited with 125 and left its job running.

**Found by.** An independent tester of the clients, as a lead.

**Cause.** Another process that shares a pipe can make it non-blocking, and `EAGAIN` was taken for an error.

**Fix.** The command line waits with `poll`, for its output and for its input.

**Test.** `tests/cases/clients/non-blocking-streams-fail-run.py`.

**Cost.** None.
