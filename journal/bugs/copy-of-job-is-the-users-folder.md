# A copy of `/job` was the user's folder

**How it showed.** `cp -r /job /tmp/w; cd /tmp/w; rm raw` removed the user's own file, and `find /job` found nothing. Both worked under 0.3.0.

**Found by.** An independent test.

**Cause.** `/job` is a symbolic link in the view, which those commands do not follow.

**Fix.** Every call follows that one link, even as the last part of a path.

**Test.** `changes/copy-of-job-is-the-users-folder.py`.

**Cost.** `readlink /job` fails, as under 0.3.0, and `rm -r /job` removes what the working folder holds.

**What it broke.** An independent test showed that `rm -rf /job` now empties the working folder, as `rm -rf /job/` already did, and that `realpath` no longer resolves `/job` to it. The first has [a rule of its own](rm-of-job-removes-the-users-files.md), and so has [the second](job-does-not-resolve-to-the-working-folder.md).
