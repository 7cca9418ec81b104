#!/usr/bin/env python3
"""Between a job's end and its fetch, the user edits the files that it rewrote, removed, renamed and appended to, and puts a link where it wrote in a folder.

Every edit must survive, as must the job's results, with a notice and status 125. What the user left alone is changed as the job changed it."""
import os

from change_rig import HOME, WORK, differences, fingerprint, texts, write
from rig import Cluster, verdict

EDITED = ["written", "removed", "renamed", "appended", "folder/old"]
write(dict.fromkeys([*EDITED, "grown", "untouched", "gone", "linked/x"], "old\n"))
write({"elsewhere/x": "private\n"}, HOME)
SCRIPT = """for it in written untouched linked/x; do echo new > $it; done; rm -r removed gone folder; mv renamed moved
echo new >> appended; echo new >> grown"""
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=.", "--with=rm", "--with=mv", "bash", "--", "-ec", SCRIPT, cwd=WORK)
    ended = cluster.call("wait", job)
    for name in EDITED:
        # Only the time of its last change shows this edit.
        about = (WORK / name).stat()
        write({name: "own\n"})
        os.utime(WORK / name, ns=(about.st_atime_ns, about.st_mtime_ns))
    write({"grown": "old\nown\n"})
    (WORK / "linked").rename(HOME / "linked")
    (WORK / "linked").symlink_to(HOME / "elsewhere")
    status, _, err = cluster.call("fetch", job, cwd=WORK)
    found, before = texts(), fingerprint(WORK)
    cluster.call("fetch", job, cwd=WORK)
wanted = dict.fromkeys(EDITED, "own\n") | {"grown": "old\nown\nnew\n", "untouched": "new\n", f"written.job-{job}": "new\n",
                                           f"appended.job-{job}": "old\nnew\n", f"linked.job-{job}/x": "new\n"}
wrong = differences(wanted, found) | differences({"x": "private\n"}, texts(HOME / "elsewhere")) | differences(before, fingerprint(WORK))
unsaid = [name for name in [*EDITED, "grown", "linked"] if name not in err]
verdict((ended[0], status) == (0, 125) and not wrong and not unsaid, f"wait gave {ended} and fetch {status}; {wrong} are wrong, and {unsaid} are not in {err!r}")
