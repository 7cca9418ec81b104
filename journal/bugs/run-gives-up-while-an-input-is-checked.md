# `run` gave up while the leader read a large input back

**How it showed.** After a controller's restart, `run` with an input that took over 40 s to read back said that no controller answered.

**Found by.** An independent tester.

**Cause.** The leader answers a question about an upload only once it has checked the file and copied it. The client took that silence for an outage.

**Fix.** If an upload or a submission times out while the leader answers other requests, the client asks again.

**Test.** `tests/cases/control/run-gives-up-while-an-input-is-checked.py`.

**Cost.** None.
