# A woken node wrote in a published file

**How it showed.** A node that was paused in a write later put 2 to 7 MiB over the user's new contents.

**Found by.** An independent tester of the stores.

**Cause.** Another node repeated the part in the same file, and that inode was published.

**Fix.** A part in a shared folder that goes unanswered spoils its upload, and the file begins again.

**Test.** In `tests/cases`: `clients/woken-node-writes-in-a-published-file.py`.

**Cost.** The files that were under way are written again.
