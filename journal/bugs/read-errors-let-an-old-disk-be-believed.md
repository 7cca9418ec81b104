# Read errors on one holder let the other's old disk be believed (open)

**How it showed.** One holder came back with an old disk while the other's reads failed for a moment. The thread was restored from the old copy, and its job failed with a clear error, though a sound copy existed. It takes both faults at once.

**Found by.** An independent test.

**Cause.** An [unreadable copy](read-errors-condemn-a-checkpoint.md) counts as the one lost disk that the promises allow, so a holder that has restarted is believed alone.

| option | verdict |
|---|---|
| [Wait if the other's log is shorter than the directory's watermark.](../wait-for-an-unreadable-copy.patch) | Built, and the case still failed 3 runs of 3. The wrong guess was that the watermark follows the log. It is raised only as threads retire or stop. |
| An unreadable copy counts as silent. | Not built. After a restart of the whole cluster, one bad sector would hold up its job for good, and that is the likelier fault. |
| It counts as silent for its first minute. | Left to try. Every restore past a bad sector and a restarted holder would take that much longer. |

**Test.** `tests/cases/state/read-errors-let-an-old-disk-be-believed.py` is expected to fail.
