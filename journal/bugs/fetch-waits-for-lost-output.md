# `fetch` of lost output hung if the files had been listed before

**How it showed.** The only copy of a job's output was damaged, and `fetch` tried for ten minutes instead of saying so.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The leader answered 200 from its remembered listing and then broke off, which looks like a lost connection.

**Fix.** Before it sends the header, the leader reads a record of the file from each segment that has any.

**Test.** `tests/cases/control/fetch-waits-for-lost-output.py`.

**Cost.** One more read for each file and segment.
