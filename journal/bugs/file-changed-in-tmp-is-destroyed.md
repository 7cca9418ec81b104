# A file that was moved to /tmp and changed there was destroyed

**How it showed.** `mv reads /tmp/x; echo more >> /tmp/x; false` removed the user's file, with no notice. So did a second link in /tmp.

**Found by.** An independent test.

**Cause.** A file in scratch was saved only if it was unwritten and had one name.

**Fix.** The thread remembers which of the view's files each written one began from. As the delivery begins, it finds those that have no name left outside scratch, and delivers one rename for each. A written one is saved as its user had it, as `NAME.original`.

**Test.** `tests/cases/changes/file-changed-in-tmp-is-destroyed.py`.

**Cost.** A path for each file that is copied up. What the job wrote in /tmp is still dropped.

**Options.** Delivering the written bytes would need storage that was never drawn, so the exit could fail. Withholding the removal would not help if the job put another file at the old name.
