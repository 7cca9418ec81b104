# A gateway's 404 passed for a removed input

**How it showed.** While its store restarted, a gateway answered a few reads with a plain 404, and the job failed as if its input had been removed. Reading showed that the same reply to `HEAD` makes a taken name look free.

**Found by.** An independent test.

**Cause.** Any 404 was taken for the store's word.

**Fix.** A 404 is final only if it has an S3 code or the store's request id. Otherwise it passes, as a 502 does. A reply to `HEAD` has no code, so after such a 404, or a 400, which may be throttling, the same is asked by `GET`.

**Test.** `tests/cases/connectors/gateways-404-passes-for-a-removed-input.py`, and `reply-without-a-code-is-taken-for-final.py` beside it.

**Cost.** A server that sends no request id is asked twice about an absent object. One that sends no codes either, such as a plain web server, makes a job wait whose input has really gone, and `jobs` shows the 404.

**What was rejected.** Waiting after any status without a code. A proxy's plain 403 is a refusal whoever sends it, and credentials that may only write get just that from `HEAD`.
