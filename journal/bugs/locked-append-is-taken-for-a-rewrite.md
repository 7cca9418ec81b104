# A locked append was taken for a rewrite

**How it showed.** After `flock table -c 'echo >> table'` on a new file, an array left only `table.task-N`, and a second job that published replaced the first one's rows.

**Found by.** An independent test.

**Cause.** A new file counted as appended to only if the `open` that made it had `O_APPEND`.

**Fix.** A file that is made without `O_TRUNC` or `O_EXCL` is noted, and counts as appended to once it is opened with `O_APPEND`, if it is still empty and has its first name. Counting it at once would have changed what a plain `touch` delivers.

**Test.** `changes/locked-append-is-taken-for-a-rewrite.py`.

**Cost.** Two numbers for each such file, until it is written.
