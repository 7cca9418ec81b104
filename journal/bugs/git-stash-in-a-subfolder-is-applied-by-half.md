# `git stash` in a subfolder was applied by half

**How it showed.** The user's edit was undone and no stash was recorded, with status 0.

**Found by.** An independent test.

**Cause.** A `.git` that was only saved aside was not judged at all.

**Fix.** It counts as refused if the job's changes would be applied anywhere in its tree. A repository elsewhere, such as a tool's cache, withholds nothing.

**Test.** `changes/git-stash-in-a-subfolder-is-applied-by-half.py`.

**Cost.** Such a job needs `--apply-in` for the repository's top folder.

**What it broke at first.** An independent test showed that `git status` in a submodule or a worktree then withheld all results, since their indexes counted as history (`changes/git-status-with-a-submodule-withholds-results.py`). They no longer do.
