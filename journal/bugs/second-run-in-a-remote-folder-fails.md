# A second run in a remote input's folder exited with 125

**How it showed.** A job wrote `ref/index`, where `ref` was a URL's folder. Its second run saved the new index beside the old one, and exited with 125.

**Found by.** An independent test.

**Cause.** The URL hides the user's `ref`, so the job's file began from nothing, and the first run's passed for a change of the user's.

**What was tried** ([the patch](../displace-a-hidden-file.patch)). A job's origin names the folders that were hidden. There a file that has not changed since the submission gives up its name, and is kept as `.tidewater-NAME.before-JOB`, as in publishing.

**Options.** Replacing the file loses the results of a job that picks the first free name, since it cannot see them. Showing it to the job lets `rm -r ref` remove the user's files, and puts stale ones into `ref/*`.

**Its cost.** Each run that writes other bytes leaves a hidden file. A link or a folder in the way still gives 125. A file's time of change is compared with the client's clock, so a file server whose clock is ahead gives 125 too.

**What failed.** A `file://` input's own path counted as hidden, though the job sees the very file there. In an independent test two ranks appended to one, and it got only the lowest one's row and lost its mode, with status 0 (`stores/ranks-appends-displace-a-shared-input.py`). It was undone, so the bug is open.

**Test.** `stores/second-run-in-a-remote-folder-fails.py`, which is expected to fail.
