# Arrays lost results through mounts that looked unrelated

**How it showed.** Two arrays published at once in one folder through two FUSE servers. Both succeeded, and files were missing.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** Only the leader's claims kept tasks apart, and nothing told it that the two folders were one.

**Fix.** The file system decides. A task renames a folder that holds its draft to a name made from the file's, which fails while another's draft is there (`folder/lock.rs`). It then reads the mark again, and the loser takes its next name. A rename that replaces nothing was rejected: the mark is written first, so the loser's could cover the winner's.

**Test.** `tests/cases/connectors/unlike-mounts-of-a-folder-race-for-a-name.py`.

**Cost.** About ten more calls on metadata for each file of a task, and no more syncs. A loser sends its file again. A lock whose cluster is gone holds up that name for five minutes.
