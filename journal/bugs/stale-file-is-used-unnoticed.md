# A rank used a stale file unnoticed

**How it showed.** Rank 1 got an old answer with status 0, after a message had told it of rank 0's change. The message went through a spawned thread, or the rank only opened the file, sought its end or listed its folder.

**Found by.** An independent test.

**Cause.** No [note](../stale-reads.md) went to a spawned thread, and those three calls did not count as uses.

**Fix.** Spawned threads get notes and pass them on. `open` counts as a look, unless it has `O_CREAT` without `O_EXCL`, and so does a seek from the end, unless the file is open only to append.

**Options.** Listings were counted too, against any removal of one of the user's names from the folder, and that was undone. An independent test showed that it failed an ordinary rerun, whose first rank removes the old result before all look for their inputs (`unrelated-removal-fails-a-listing.py`).
Counting every change of a file against its folder's listing would fail any Python rank that imports after a rewrite. Comparing a listing with a removed file's first change would fail a job that rewrites, lists and only then removes.

**Test.** `tests/cases/changes/stale-file-is-used-unnoticed.py`. A listing, a `chmod`, and an order that rests on a sender's end, are still open: `stale-mode-or-silent-end-goes-unnoticed.py`.

**Cost.** After a change, one more message of 24 bytes on each stream to or from a spawned thread.
