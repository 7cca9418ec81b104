# A later job missed a folder's mode

**How it showed.** After one job's `chmod 700 data` and a sibling's write in it, a job after both saw 755 in one of the two orders. It missed its user's `chmod` too.

**Found by.** An independent test.

**Cause.** Joining two jobs' changes kept the first one's attributes whole, and a job that only dated a folder replaced the user's mode.

**Fix.** A mode is taken from whoever changed it, for folders and for files that a sibling appended to. A folder gets the later of its changed times.

**Test.** `changes/later-job-misses-a-folders-mode.py`.

**Cost.** None. If two jobs set different modes, the first one's still stands.
