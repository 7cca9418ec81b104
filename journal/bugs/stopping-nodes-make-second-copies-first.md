# Stopping nodes made second copies while other files had no first

**How it showed.** Both holders of eight files got SIGTERM. Some files had two new copies under way while others had none, so a short notice lost more than it had to.

**Found by.** An independent tester of files, by reading.

**Cause.** Volumes were repaired in the order of their ids.

**Fix.** Volumes whose only sound copies are on draining nodes go first, and no other repair begins meanwhile.

**Test.** `tests/cases/files/stopping-nodes-make-second-copies-first.py`.

**Cost.** Other repairs of volumes wait for those.
