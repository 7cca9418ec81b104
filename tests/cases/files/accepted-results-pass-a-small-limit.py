#!/usr/bin/env python3
"""A tenant's only thread writes results until it gets EDQUOT, and exits. All that was accepted must be delivered, also if it had printed
a log first, if its files have long names, or if it had set its file's length first. CONTROL=1 leaves each of those out."""
import os

from rig import SCRATCH, Cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
name = "r" if CONTROL else "a-rather-long-name-of-a-result-file-for-sample.aligned.sorted."
SCRIPTS = {
    "printed": f"seq {1 if CONTROL else 100000}; sleep 2; seq 3000000 > a",
    "names": f"for i in $(seq 3990); do printf %02500d 1 > {name}$i || break; done",
    "sized": f"truncate -s {0 if CONTROL else '10M'} a; seq 1400000 | dd of=a conv=notrunc",
}
lost = []
with Cluster(nodes=2, cpus=1) as cluster:
    for tenant, script in SCRIPTS.items():
        cluster.call("tenant", "add", tenant, "--max-storage", "13MiB")
        (folder := SCRATCH / tenant).mkdir()
        tools = [f"--with={it}" for it in ["seq", "sleep", "cat", "wc", "dd", "truncate"]]
        status, out, err = cluster.call("run", "--tenant", tenant, *tools, "bash", "--", "-c", script + "; cat * | wc -c", cwd=folder, limit=120)
        found, written = sum(it.stat().st_size for it in folder.iterdir()), int(out.split()[-1])
        if (status, found) != (0, written):
            lost.append(f"{tenant}: status {status}, {found} of {written} bytes came")
verdict(not lost, "; ".join(lost) or "all that was written was delivered")
