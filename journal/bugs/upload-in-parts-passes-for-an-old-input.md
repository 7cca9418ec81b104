# An upload in parts passed for an old input

**How it showed.** A slow store had a job admitted unlisted. After `run --detach` had returned, an upload that had begun earlier replaced its input, and the job succeeded on the later object.

**Found by.** An independent test.

**Cause.** The late listing compared `Last-Modified` with the time of the submission. S3 gives an upload in parts the time at which it began.

**Fix.** `run --detach` returns only once every input in S3 has been listed, as it already did for folders. What the user does after that is judged by ETags, and no clock matters.

**Test.** `tests/cases/connectors/upload-in-parts-passes-for-an-old-input.py`. Its first version kept the store silent until `run` had returned, which now never happens. This one lets the store answer once `run` says that it is waiting, and has the same verdict.

**Cost.** `run --detach` waits for as long as the store is slow, or no node is up. With `--after` nobody is there to wait, so a listing that an outage delays can still take such an object. That is a known issue, which `dependent-job-reads-a-later-upload.py` shows.

**What was rejected.** Failing every job whose objects were not listed at submission passes the first version too. But a store answers a late listing just the same whether or not the object was replaced, so that fails untouched jobs whenever S3 is slow, where 0.3.0 promises a wait.
