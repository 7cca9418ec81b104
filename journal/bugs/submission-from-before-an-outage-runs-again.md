# A submission from before an outage ran again

**How it showed.** The client's link failed for over 15 s just as `run` submitted. The job ran, was removed and corrected. Then the first submission arrived, and replaced the corrected result.

**Found by.** An independent test.

**Cause.** The leader refuses an attempt once it has let in a later one of the same request. `Client::retry` drew the request's number, and gives up after 15 s. Each loop around it began a new request:
those of `run`, of a slow submission, of `move` and of a late file's answer. An interrupted `run` could also repeat a failed cancel under a new key, which made it a second cancel.

**Fix.** A `RequestId` holds the number and the count of attempts, and each such loop keeps one. A cancel's key is that number. Uploads need none, since a digest names their contents.

Keeping the id in a clone of `Client` would have changed fewer calls. But a submission may upload again, in parallel, and requests that share an id end one another.

**Test.** `record/submission-from-before-an-outage-runs-again.py`. The other loops have no case of their own.

**Cost.** None.
