# A stale link stayed, with status 0

**How it showed.** After `ln -sfn ../v2 current`, the link still led to the old data, and `run` succeeded.

**Found by.** An independent test.

**Cause.** A link that is left out never counted as a withheld change.

**Fix.** It does if its user had something at that name.

**Test.** `changes/stale-link-stays-with-status-0.py`.

**Cost.** None. A new link that is left out still gets only a notice.
