# A request that its client had given up undid a later one

**How it showed.** A connection stalled under an `undrain`, which succeeded on another. The node was then drained. The stalled request arrived, and put threads back on it. `resume`, `tenant set` and the like could do the same.

**Found by.** An independent tester of the clients.

**Cause.** Requests may be repeated, but nothing ordered an abandoned attempt against what came after it.

**Fix.** Clients number their attempts at each change. The leader remembers repeated requests for two minutes, which no silent connection outlasts, and ends their earlier attempts. It asks again for a request whose connection has been silent since before its term. A version on each node would have mended only `undrain`.

**Test.** `tests/cases/clients/late-undrain-undoes-a-finished-drain.py`, and a second tester's four `tests/cases/requests/late-*.py`.

**Cost.** After a failover, a connection that was kept open costs one more attempt. Other clients are guarded only if they send the header.

**Elsewhere.** An independent tester of the API showed the same on seven other routes, one of which replaced a published result. The fix covers them. Their cases are in
`tests/cases/requests`: `late-copies-undo-suspend-and-resume.py`, `late-copies-undo-tenant-commands.py`, `late-submission-runs-a-removed-job-again.py` and `late-submission-starts-a-refused-job.py`.
