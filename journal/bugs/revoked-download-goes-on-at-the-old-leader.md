# A revoked token's download went on at the old leader

**How it showed.** The leader paused in a download, another took over, and the token was revoked. The download ran to its end.

**Found by.** An independent tester of the API and the command line.

**Cause.** Only the controller that decides a revocation hangs up.

**Fix.** A controller that stops leading hangs up on all tenants.

**Test.** `tests/cases/requests/revoked-download-goes-on-at-the-old-leader.py`.

**Cost.** A tenant's download that spans a change of leader must be asked for again, which the client does.
