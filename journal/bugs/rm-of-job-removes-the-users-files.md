# `rm -rf /job` emptied the user's folder

**How it showed.** A script that began with `rm -rf /job; mkdir -p /job` removed all that its user's working folder held, with status 0. Under 0.3.0 it removed only the job's copies.

**Found by.** An independent test.

**Cause.** [Every call follows `/job`](copy-of-job-is-the-users-folder.md), and every removal in the working folder came back.

**Fix.** `/job` itself gives `EBUSY` to `rmdir` and `rename`, as a mount point does. A thread that has tried either delivers no removal. If it made one, it fails with 125 and a reason, so its files arrive but replace nothing. If it is stopped first, they are saved aside.

**What failed** ([the patch](../spare-removals-through-job.patch)). The first fix spared every removal by a path through `/job`, and applied the writes beside it. An independent test showed that SQLite's old log then undid a committed row (`changes/database-keeps-a-log-removed-through-job.py`), and that a later job read stale files (`changes/later-job-reads-what-was-removed-through-job.py`), both with status 0.
The second took `mv FILE /job` and `rmdir -p /job/x` for such attempts, and gave a false 125 (`changes/move-into-job-passes-for-its-removal.py`). So a rename that may not replace its target no longer counts, nor an `rmdir` while something of the user's is left.
That let `shutil.rmtree('/job', ignore_errors=True)` and `find /job -delete` through, with status 0, if the job's image lay in the working folder: it cannot be removed, so it was left (`changes/rmtree-of-job-beside-an-image-removes-the-users-files.py`, from an independent test). So once a thread has been refused a removal below the working folder, its `rmdir` of `/job` always counts. At first a refusal anywhere did, and an independent test showed that Python's `os.renames` out of a scratch folder earns one unseen, at `/tmp`.
Pruning still gives a false 125 after such a refusal, or if nothing of the user's is left (`changes/pruning-beside-results-passes-for-removing-job.py`, which is expected to fail). Counting the job's own results as left would mend the second, but a log that is written during `rm -rf /job` would then cost the user's files.

**Options.** With `/job` as a link again, a copy of it is the user's folder, and `rm -rf /job/*` still removes all. Refusing the removal breaks `gzip /job/input`, which 0.3.0 allowed.

**Cost.** Such a job publishes nothing, and jobs that wait for its success do not run. `rm -rf /job/*` removes the user's files, and so does moving them to `/tmp` and removing them there.
So does an `rm -rf /job` that never gets to `/job` itself, because it is stopped or cannot remove some file below.
A script that clears `/tmp` or `~/work`, which were scratch in 0.3.0, empties a working folder that lies there, as a native run does. An independent test showed that the changelog did not say so. It does now.

**Test.** `changes/rm-of-job-removes-the-users-files.py`.
