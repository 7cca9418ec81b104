# Output whose sync had failed was later counted as a copy

**How it showed.** An independent audit found it by reading. If a controller's first sync of a new segment failed, and the leader asked again, the
controller said that it held the segment. Output was then confirmed with one copy fewer than it seemed to have.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Linux reports a failed sync once, and keeps the unwritten pages in its cache. The next check of the file synced it again, which
succeeded, and read the bytes from that cache. It never synced the folder either.

**Fix.** A write or sync that fails is cut off the file again, and the file counts only as far as it did before. A check syncs the folder, and
drops the file from the cache before it reads it. That also covers a controller that dies between the failure and the cut.

**Test.** `what_a_failed_sync_left_in_the_cache_is_never_counted_as_a_copy`. No test shows the dropping of the cache, which would need a failing device.

**Cost.** A controller that restarts reads its output from the disk, even if it was cached. No format changed.
