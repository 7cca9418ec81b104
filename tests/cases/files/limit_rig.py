import os
from pathlib import Path

from rig import SCRATCH, Cluster, build, verdict

CONTROL = bool(os.environ.get("CONTROL"))
WRITER = build(Path(__file__).with_name("limit-writer.c"))


def judge(*ways):
    """Runs each way alone, for a new tenant with 100 MiB."""
    lost = []
    with Cluster(nodes=2, cpus=1) as cluster:
        for how, n in ways:
            cluster.call("tenant", "add", how, "--max-storage", "100MiB")
            (folder := SCRATCH / how).mkdir()
            status, _, err = cluster.call("run", "--tenant", how, WRITER, "--", how, n, cwd=folder, limit=120)
            if status != 0 or not (folder / "summary").exists():
                told = "had EDQUOT" if "a write to a file failed" in err else "was refused nothing"
                lost.append(f"{how}: the thread {told} and exited 0, but the job gave {status} and {len(list(folder.iterdir()))} files, without `summary`")
    verdict(not lost, "; ".join(lost) or "all that was accepted was delivered")
