# `logs` never got past a job's large files

**How it showed.** With a few gigabytes of files before the next line, `logs` printed nothing, and failed after ten minutes.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** One request had to skip all the files. The client gave it up after 20 s, and asked again from the same offset.

**Fix.** After a second the leader sends an empty page with the offset that it has reached.

**Test.** `tests/cases/control/logs-never-pass-big-files.py`.

**Cost.** The API changed its meaning: an empty page is no longer the end of the output so far. That is a page whose `next_offset` has not moved.
