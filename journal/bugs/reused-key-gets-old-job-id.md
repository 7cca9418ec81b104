# A key that was used again got the old job's id

**How it showed.** A client of the API used one key again after its first job had been forgotten. Nodes remembered that id as ended and never started the job,
and `fetch` listed the old job's files.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The id was a hash of the tenant and the key.

**Fix.** The id comes from the job's random seed. The leader finds a repeated request by an index of keys, which it builds from the saved submissions.

**Test.** `tests/cases/control/reused-key-gets-old-job-id.py`.

**Cost.** The leader keeps each key in memory twice. No format changed.
