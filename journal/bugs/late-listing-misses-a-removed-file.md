# A job that was admitted unlisted missed a removed input

**How it showed.** `run --detach` returned after 9 s, its user removed a file from the input folder, and the job succeeded on the rest.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** The late listing compared only the times of the files that it found with that of the submission.

**Fix.** In a shared folder it compares the folders' times too.

**Test.** `tests/cases/connectors/late-listing-misses-a-removed-file.py`.

**Cost.** Any change to an input folder before such a listing fails the job, even a new output folder in it. S3 keeps no trace of a removal, so the bug stays there (`late-listing-misses-a-removed-object.py`) for as long as a slow store's jobs are admitted unlisted.

**What failed.** For S3, a build refused any job whose input folder had not been listed at submission. The wrong answer went, but the case's control, in which nothing is removed, was refused too. The store answers a late listing just as if the object had never been there, so nothing tells the two apart. That would refuse every such job while S3 is slow or no node is up, which the documents promise to admit, so it was not kept.
