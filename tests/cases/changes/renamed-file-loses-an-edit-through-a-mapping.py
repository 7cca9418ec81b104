#!/usr/bin/env python3
"""One job renames a file on a tmpfs, and the next is sent it and replaces it. The user then edits it through a mapping, which moves no time. `fetch` must keep that edit."""
import mmap
import tempfile
from pathlib import Path

from change_rig import texts, write
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster, tempfile.TemporaryDirectory(dir="/dev/shm") as top:
    write({"table": "old\n"}, folder := Path(top))
    first = cluster.detach("--with=mv", "--input=table", "sh", "--", "-c", "mv table other", cwd=folder)
    second = cluster.detach("--after", first, "--input=table", "sh", "--", "-c", "read line < other; echo new > other", cwd=folder)
    cluster.call("wait", second)
    with open(folder / "table", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[0:1] = mapped[0:1].upper()
    status = cluster.call("fetch", second, cwd=folder)[0]
    found = texts(folder)
verdict("Old\n" in found.values(), f"fetch gave {status}, and left {found}")
