# With `--cpus`, one write was made twice

**How it showed.** A `dup2` onto descriptor 1, while another OS thread's `write` waited for room, left 1 MiB in the log and all 32 MiB in the file. A `read` beside a `sendfile` that waited got bytes that had been printed, and others were skipped.

**Found by.** An independent test. The `sendfile` was found by reading.

**Cause.** A blocked call is made again, and looked its descriptor and its source's position up anew. Only calls that wait for another fibre held their files.

**Fix.** A call that blocks with the lock on output, or in a copy, holds its files too. It needs no further lock if its number has been closed, since that could deadlock with a `sendfile`. A `read` of what a blocked copy holds waits for that.

**Options.** `dup2` and `close` could have waited for the printer, but on Linux they do not. A wrong guess was that `dup2` could disturb `sendfile` and `splice`: they keep the lock on files, which it needs. A `splice` to standard output did not show the bug, since a pipe holds no more than is printed in one piece.

**Test.** `tests/cases/wide/redirected-write-is-made-twice.py`.

**Cost.** Such a `read` waits until the copy is over.
