#!/usr/bin/env python3
"""A fetch is cut short within an append, and another job or the user then adds to the file. The next fetch must leave each part whole, and there once.
While a program has the file open for writing, it must leave the file alone and fail."""
import os
import resource
import subprocess

from change_rig import WORK, texts, write
from rig import BIN, Cluster, cannot_tell, verdict

OLD, THEIRS = "old\n", "theirs\n" * 10_000
COUNT, ALIKE = "".join(f"{nth}\n" for nth in range(1, 8001)), "y\n" * 20_000
START = len(OLD + THEIRS)
CUT = START + 10_001
# The job's command and its part, where its fetch is cut, and who then adds what.
TRIALS = [
    ("seq 8000", COUNT, CUT, "job", "other\n"),
    ("seq 8000", COUNT, CUT, "user", COUNT[CUT - START:][:9] + "mine\n"),
    ("seq 8000", COUNT, CUT, "holder", "mine\n"),
    ("yes | head -20000", ALIKE, CUT, "job", "y\n" * 5000),
    ("echo done", "done\n", START, "job", "done\n"),
]

with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (command, part, cut, adder, added) in enumerate(TRIALS):
        write({"table": OLD, "added": added}, folder := WORK / str(nth))
        flags = ["--input=.", *(f"--with={it}" for it in ["cat", "head", "seq", "yes"])]
        job, other = (cluster.detach(*flags, "sh", "--", "-c", f"{it} >> table", cwd=folder) for it in (command, "cat added"))
        cluster.call("wait", job)
        cluster.call("wait", other)
        write({"table": OLD + THEIRS}, folder)

        def limit(cut=cut):
            resource.setrlimit(resource.RLIMIT_FSIZE, (cut, cut))

        env = os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}
        stopped = subprocess.run([BIN, "fetch", job], cwd=folder, env=env, preexec_fn=limit, capture_output=True, check=False)
        if (stopped.returncode, (folder / "table").stat().st_size) != (125, cut):
            cannot_tell(f"trial {nth}: the fetch did not stop where it should: {stopped}")
        with open(folder / "table", "a") as table:
            if adder == "job":
                cluster.call("fetch", other, cwd=folder)
            else:
                print(added, end="", file=table, flush=True)
            torn = texts(folder)["table"]
            if adder == "holder" and ((held := cluster.call("fetch", job, cwd=folder))[0], texts(folder)["table"]) != (125, torn):
                verdict(False, f"under an open descriptor, fetch gave {held}")
        for _ in range(2):
            status, _, err = cluster.call("fetch", job, cwd=folder)
            if (status, found := texts(folder)["table"]) != (0, due := OLD + THEIRS + part + added):
                verdict(False, f"trial {nth}: fetch gave {status} and {err!r}, and left {len(found)} bytes for {len(due)}")
verdict(True, "each part is whole, and there once")
