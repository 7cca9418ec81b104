# A job after one of 0.3.0 read stale files

**How it showed.** `run --after` a job of 0.3.0 read the user's old file, with status 0.

**Found by.** An independent test.

**Cause.** A job with no working folder on record was dropped from the earlier jobs, whether or not it had files.

**Fix.** It stays among them, and the later job fails before it starts if that one left a file. Laying its files over the later job's folder was rejected: it may have run elsewhere, and 0.3.0's `fetch` keeps no note, so they could hide the user's newer edits. Refusing at submission was rejected, since a running job may yet leave none.

**Test.** `tests/cases/upgrade/job-after-an-older-one-reads-stale-files.py`.

**Cost.** The later job fails even if the earlier one has been fetched, or it wanted only the order. The catalog forgets what an ended job waited for, so the files of a job that lies behind a fileless one with no folder are still unseen, with no notice.
