# Two uploads at once made one leader after another give way

**How it showed.** Two inputs each fitted on the controllers' disks, but not together. The leader changed about once a second until both clients gave up. This came with [the fix for a leader that has no room](leader-has-no-room-for-an-input.md).

**Found by.** An independent tester.

**Cause.** The leader lacked room only because of the other upload's draft, which the followers did not have. So they always looked better.

**Fix.** A leader gives way only if the upload did not fit as it began, and the others have room for all that was then arriving.

**Test.** `tests/cases/control/two-uploads-unseat-every-leader.py`.

**Cost.** An upload that runs out of room only halfway is refused, though the other disks may have room. A second try gets past.
