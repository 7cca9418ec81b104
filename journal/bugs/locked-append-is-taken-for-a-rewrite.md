# A locked append is taken for a rewrite (open)

**How it showed.** After `flock table -c 'echo >> table'` on a new file, an array left only `table.task-N`, and a second job that published replaced the first one's rows.

**Found by.** An independent test.

**Cause.** A new file counted as appended to only if the `open` that made it had `O_APPEND`.

**What was tried** (`../blank-file-as-an-append.patch`). A file that is made without `O_TRUNC` or `O_EXCL` is noted, and counts as appended to once it is opened with `O_APPEND`, if it is still empty and has its first name. Counting it at once would have changed what a plain `touch` delivers.

**Why it was undone.** An independent test ran `rm -f out; touch out; echo >> out` in two jobs, and the fetched file had both runs' rows, with status 0 (`changes/file-begun-afresh-is-taken-for-an-append.py`). Removing a name that is not there leaves no trace. The bug itself gives a notice, and keeps every row.

**Test.** `changes/locked-append-is-taken-for-a-rewrite.py`, marked.
