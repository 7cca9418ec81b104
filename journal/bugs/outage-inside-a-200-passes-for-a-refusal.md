# An outage inside a 200 passed for a refusal

**How it showed.** S3 answered the completion of an upload with status 200 and `UnknownError` in the body. After one such reply, the upload was completed without its condition, over another writer's object. After several, the finished job failed. No release had this.

**Found by.** An independent test.

**Cause.** [An earlier fix](refusal-inside-a-200-hangs-publishing.md) took any unknown code there for a 400. A refused request is repeated without its condition, in case the server has no conditional writes.

**Fix.** Only the codes that are known to be refusals are final. Any other counts as a 500, and the request is repeated as it was.

**Test.** `tests/cases/connectors/outage-inside-a-200-drops-the-condition.py`, and `outage-inside-a-200-fails-a-job.py` beside it.

**What failed.** The list lacked `NotImplemented`, by which a server says that it has no conditional writes. Inside a 200 it had publishing wait for ever, where 0.3.0 sent no condition. An independent test showed that (`unsupported-condition-inside-a-200-hangs-publishing.py`), and it is now final.
`InvalidRequest` was made final too, and that was undone: a store with conditions may send it once, and another writer's object was then replaced (`one-invalid-request-drops-the-condition.py`). With a real status of 400 that still happens.

**Cost.** A refusal with another code makes its job wait, and `jobs` shows the code.
