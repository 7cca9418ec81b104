# Removing a job that had succeeded failed its dependent

**How it showed.** `rm` came while `run --after` waited for a slow store. The new job was accepted, and failed since the other "did not succeed".

**Found by.** An independent tester of the API and the command line.

**Cause.** The names were looked up before the wait, and a job that had gone by the admission counted as failed.

**Fix.** They are looked up again in the decision that admits the job, so the submission is refused as if `rm` had come first.

**Test.** `tests/cases/requests/removed-success-fails-its-dependent.py`.

**Cost.** None.
