#!/usr/bin/env python3
"""Tasks with --cpus print megabytes, and one leaves a large file. All must come back whole, and bad widths must be refused."""
from race_rig import RACE, count_links
from rig import SCRATCH, Cluster, verdict

LINKS = 60_000
with Cluster(nodes=2, cpus=2) as cluster:
    for flags, advice in (["--cpus", 3], "lower --cpus"), (["--cpus", 2, "-n", 2], "one rank"):
        status, _, err = cluster.call("run", *flags, RACE, "--", 1, 0)
        if status != 125 or advice not in err:
            verdict(False, f"{flags} gave status {status} and {err!r}")
    status, out, err = cluster.call("run", "--cpus", 2, RACE, "--", LINKS, 0, 40, limit=200)
    if (status, count_links(out, "the output")) != (0, LINKS) or out != (SCRATCH / "chain.txt").read_text():
        verdict(False, f"status {status}, {len(out)} bytes and {err!r}")
    if (SCRATCH / "large.bin").read_bytes() != int(out.split()[-1], 16).to_bytes(8, "little") * (40 << 17):
        verdict(False, "the large file is not that of the history that was shown")
    array = cluster.detach("--cpus", 2, "--array", "0-2", RACE, "--", LINKS // 3, 0)
    cluster.call("wait", array, limit=200)
    cluster.call("fetch", array)
    widths = [it["cpus"] for it in cluster.listing("jobs", array)]
    logs = [cluster.call("logs", f"{array}_{task}")[1] for task in range(3)]
    whole = cluster.call("logs", array)[1]
counts = [count_links(it, "a task's log") for it in logs]
agree = logs == [(SCRATCH / f"chain{task}.txt").read_text() for task in range(3)] and sorted(whole.splitlines()) == sorted("".join(logs).splitlines())
verdict(agree and counts == [LINKS // 3] * 3 and widths == [2] * 3, f"tasks of {widths} CPUs printed {counts} lines; files and logs agree: {agree}")
