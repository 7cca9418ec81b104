# A new file was appended to a backup

**How it showed.** `rm hits; echo new >> hits` wrote into another hard link of the old, empty `hits`.

**Found by.** An independent test.

**Cause.** One test served files that were made and those that were copied up. It let an empty file through, which is right only for the latter.

**Fix.** A file that is made counts as appended to only if the view has nothing at its path.

**Test.** `tests/cases/changes/new-file-is-appended-to-a-backup.py`.

**Cost.** None.

**Options.** None was needed.
