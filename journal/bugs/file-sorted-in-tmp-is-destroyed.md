# A file that was moved to /tmp and rewritten there was destroyed

**How it showed.** `mv reads /tmp/x; sort -o /tmp/x /tmp/x; false` removed the only copy, with no notice. So did `sed -i`.

**Found by.** An independent test.

**Cause.** [The rescue](file-changed-in-tmp-is-destroyed.md) followed the file. `sort` empties it, and `sed` puts another in its place, so neither result began with its bytes.

**Fix.** The thread also remembers the names in scratch that the user's file has had, and follows what is renamed from them. If the file has no name left in the end, a written file under one of those counts as having begun as it.

**Test.** `tests/cases/changes/file-sorted-in-tmp-is-destroyed.py`, with seven ways to rewrite a file, and two that must save nothing.

**Cost.** Two paths for each such name, in the checkpoint too. A job that reuses the name for other scratch gets a needless `NAME.original`.

**Options.** To hand the origin on at each truncation and replacement would miss editors that rename a file aside, write it anew and remove the old one. To save every file that was ever moved to scratch would cover `gzip /tmp/x`, but bring back what a job moved there in order to delete it. So `gzip` still counts as a removal.
