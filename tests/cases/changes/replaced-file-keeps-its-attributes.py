#!/usr/bin/env python3
"""A job writes in a file and renames folders that have extended attributes, ACLs and another group. All must keep those, as natively."""
import os
import struct
import subprocess

from change_rig import HOME, WORK, differences, walk, write
from rig import Cluster, skip, verdict

# The owner, the user 4321, the group, the mask and others.
ACL = struct.pack("<I" + "HHi" * 5, 2, 1, 7, -1, 2, 4, 4321, 4, 5, -1, 16, 5, -1, 32, 0, -1)
GROUP = 4321 if os.getuid() == 0 else os.getgroups()[-1] if os.getgroups() else os.getgid()
SCRIPT = "echo new > file; chmod 440 file; mv empty renamed; mv full moved; mkdir -m 1777 new"


def survey(folder):
    def attributes(path):
        return {it: os.getxattr(path, it) for it in os.listxattr(path) if not it.startswith("user.tidewater.")}

    return {name: (oct(about.st_mode), about.st_gid, attributes(path)) for name, path, about in walk(folder)}


for top in WORK, HOME / "native":
    write({"file": "old\n", "full/inner": ""}, top)
    (top / "empty").mkdir()
    for path in (top / name for name in ("file", "empty", "full")):
        os.chown(path, -1, GROUP)
        try:
            os.setxattr(path, "user.origin", path.name.encode())
            os.setxattr(path, "system.posix_acl_default" if path.is_dir() else "system.posix_acl_access", ACL)
        except OSError as error:
            skip(f"this disk has no extended attributes or ACLs: {error}")
    (top / "full").chmod(0o2750)
subprocess.run(["bash", "-ec", SCRIPT], cwd=HOME / "native", check=True)
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "bash", "--", "-ec", SCRIPT, cwd=WORK)
wrong = differences(survey(HOME / "native"), survey(WORK))
verdict(status == 0 and not wrong, f"run gave {status} and {err!r}; natively and as a job, {wrong}")
