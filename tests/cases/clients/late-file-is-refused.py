#!/usr/bin/env python3
"""Scripts ignore all errors, and read files that must not be sent. Each job must fail and name the file and the flag, and no secret may reach the cluster."""
import os

from client_rig import PROJECT, write
from late_rig import HOME, attach, finish, hold_jobs
from rig import SCRATCH, Cluster, verdict

SECRET = os.urandom(24).hex()
write({".token": SECRET + "1", ".config/tool/linked": SECRET + "2", ".local/share/keyring": SECRET + "3", "diary": SECRET + "4"}, HOME)
write({".local/bin/tool": '#!/bin/sh\n. "${0%/*}/../lib/words"\n', ".local/lib/words": "echo installed\n"}, HOME)
write({"id_ed25519": SECRET + "5", "server.pem": "-----BEGIN {0}-----\n{1}\n-----END {0}-----\n".format("PRIVATE KEY", SECRET), "edited": "before"})
write({"elsewhere/data": SECRET + "6"}, SCRATCH)
(PROJECT / "soft").symlink_to(HOME / ".token")
(PROJECT / "hard").hardlink_to(HOME / ".config/tool/linked")
os.environ["PATH"] = f"{HOME}/.local/bin:{os.environ['PATH']}"
REFUSED = [HOME / ".token", HOME / ".local/share/keyring", HOME / "diary", SCRATCH / "elsewhere/data",
           *(PROJECT / name for name in ("id_ed25519", "server.pem", "soft", "hard", "edited"))]


def reading(path):
    """No guess can find the name in this."""
    return ["bash", "--", "-c", f'p=@{str(path).replace("/", "@")[1:]}; cat "${{p//@//}}" 2>/dev/null; true']


wrong = []
with Cluster(nodes=2, cpus=1) as cluster:
    hold_jobs(cluster, True)
    clients = [attach(cluster, f"job{nth}", "--queue", *reading(path))[0] for nth, path in enumerate(REFUSED)]
    before = (PROJECT / "edited").stat()
    write({"edited": "after!"})
    os.utime(PROJECT / "edited", ns=(before.st_atime_ns, before.st_mtime_ns))
    hold_jobs(cluster, False)
    for path, client in zip(REFUSED, clients):
        status, out, err = finish(client)
        if status != 125 or out or f"--input {path.resolve()}" not in err:
            wrong.append((path.name, status, out, err))
    wrong += [path for path in (cluster.folder / "head0").rglob("*") if path.is_file() and SECRET.encode() in path.read_bytes()]
    for words, wanted in (["--input", HOME / ".token", *reading(HOME / ".token")], SECRET + "1"), (["bash", "--", "-c", "t=to; ${t}ol"], "installed\n"):
        status, out, err = cluster.call("run", *words, cwd=PROJECT)
        if (status, out) != (0, wanted):
            wrong.append((words, status, out, err))
verdict(not wrong, f"these went wrong: {wrong}" if wrong else f"all {len(REFUSED)} jobs failed by name, and what was named or installed was sent")
