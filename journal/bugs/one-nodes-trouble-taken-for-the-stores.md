# One node's trouble was taken for the store's

**How it showed.** A read-only or hung mount, a wrong clock, another uid or a pause on one node failed or hung jobs. So did a file in a bare mount point.

**Found by.** An independent tester of the stores.

**Cause.** An error did not say whose it was, and the first was final.

**Fix.** Errors tell a node's fault from the store's. A refusal counts once up to eight nodes agree, and a node that has failed is asked last for a minute. One node writes a job's files in a shared folder while it can. A missing input counts as removed only on the file system where it was listed.

**Test.** In `tests/cases`: `clients/one-read-only-mount-fails-finished-jobs.py`, `clients/one-hung-mount-stops-publishing.py`, `clients/one-wrong-clock-fails-finished-jobs.py`, `clients/nodes-with-other-uids-cannot-publish.py`, `clients/paused-node-gets-a-submission-refused.py`, `clients/marked-mount-point-fails-a-job.py`.

**Cost.** A job publishes in a shared folder at one node's speed. A true refusal takes up to eight requests.
