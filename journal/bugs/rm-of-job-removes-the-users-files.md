# `rm -rf /job` emptied the user's folder

**How it showed.** A script that began with `rm -rf /job; mkdir -p /job` removed all that its user's working folder held, with status 0. Under 0.3.0 it removed only the job's copies.

**Found by.** An independent test.

**Cause.** [Every call follows `/job`](copy-of-job-is-the-users-folder.md), and every removal in the working folder came back.

**Fix.** A removal by a path through `/job`, or in a folder that was opened by one, holds for the thread and is not delivered. A notice says so. `/job` itself gives `EBUSY` to `rmdir` and `rename`, as a mount point does, so `mv /job /tmp/old; rm -rf /tmp/old` takes nothing either.

**Options.** With `/job` as a link again, a copy of it is the user's folder, and `rm -rf /job/*` still removes all. Refusing the removal breaks `gzip /job/input`, which 0.3.0 allowed.

**Cost.** `gzip /job/input` leaves the input beside its result. Opening a folder, and removing a file of the user's, resolve the path twice.
The current folder does not remember its way, or `cd /job; git stash` would be applied by half. So a program that enters each folder to empty it, as Perl's `rmtree` does, still removes the user's files.

**Test.** `changes/rm-of-job-removes-the-users-files.py`.
