# `fetch` never ended on a link that cuts long connections

**How it showed.** A file took 8 s to cross a link that cut each connection after 5 s. `fetch` began it again for ten minutes, in silence.

**Found by.** An independent tester of the clients.

**Cause.** The route could only send a file from its start.

**Fix.** It takes `Range` with `If-Range`. The `ETag` names the file's first record and its length, so a file that was delivered anew is never joined to an older part. The client keeps trying for as long as it gets further.

**Test.** `tests/cases/clients/fetch-never-ends-if-connections-are-cut.py`, which now compares the bytes too.

**Cost.** The leader reads up to 32 MiB of records again to find the place. An upload that is cut still begins anew.
