# A lost reply has an object written twice (open)

**How it showed.** With credentials that may only write, the reply to an upload's completion was lost. The object was uploaded and completed again.

**Found by.** An independent test.

**Cause.** The repeat finds no such upload, and the name cannot be looked at. Two histories give just those replies: the upload was completed, or the server dropped it.
The second is ordinary, since a server that keeps its uploads in memory loses both the reply and the upload when it restarts.

**Why it is open.** There are three things to do then, and none is right in both histories. They were weighed by argument, and none of the other two was built.

| | it was completed | it was dropped |
|---|---|---|
| Write again with `If-None-Match: *`, as now | A server with conditions refuses, and the job fails. One without gets the same bytes twice. | Right. |
| Take it for done, which would pass the case | Right. | The job succeeds, and its result is not in the store. |
| Fail the job | A lost reply fails a job. | A restart fails a job. So it does with credentials that may read but not list, for which a hidden name is a free one. |

The first replaces only what such credentials would have replaced unseen a moment earlier, which is among the limits of the promises. A new leader meets the same question for every file whose completion is not yet on record.

**What could be tried.** Credentials that may list could compare the listed ETag with the parts', on servers that derive one from the others.

**Test.** `tests/cases/connectors/lost-reply-writes-an-object-twice.py`, which is expected to fail.
