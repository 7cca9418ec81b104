# A controller's full disk cost an ending job its last lines

**How it showed.** The disk was full for 20 s, in which a job printed why it had to fail. The line was lost, and the notice blamed a silent thread.

**Found by.** An independent tester of every promise.

**Cause.** An ending job waits ten seconds for output, and only output that was stored began that time again.

**Fix.** Output that is turned away does so too.

**Test.** `tests/cases/operator/full-controller-costs-an-ending-job-its-lines.py`.

**Cost.** While controllers have no room, such a job ends only by `cancel --force`.
