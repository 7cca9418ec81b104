# `realpath` did not resolve `/job`

**How it showed.** `ln -sr raw /job/sub/link` made a link that led nowhere, and the fetch left it out.

**Found by.** An independent test.

**Cause.** `readlink` called `/job` a plain folder, while `..` there was the working folder's.

**Fix.** `readlink` gives the working folder's path. `cp -r` and `find` go by `lstat`, and so still meet a folder.

**Cost.** The two calls disagree. Programs that resolve a path by `lstat`, as Python does, still leave `/job` in it.

**Test.** `changes/job-does-not-resolve-to-the-working-folder.py`.
