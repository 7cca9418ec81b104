#!/usr/bin/env python3
"""A job with a large file in chunks is cancelled, or another of its ranks fails. The writer's node dies as soon as the job is delivering or has ended,
and once the controller too. Every byte must be fetched, no older than the last line, and a second delivery must fit in a quota that holds only one."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

MIB = 96
program = build(Path(__file__).with_name("counting-chunks.c"))
filling = b"".join(bytes([nth + 1]) * (1 << 20) for nth in range(MIB))
for recovery, ending, restarted in ("thread", "cancel", []), ("job", "cancel", []), ("job", "failure", []), ("thread", "failure", ["head0"]):
    with ThreadPoolExecutor() as pool, Cluster(nodes=4) as cluster:
        cluster.call("tenant", "set", "default", "--max-storage", f"{MIB * 3 // 2}MiB")
        job = cluster.detach("-n", 2, "--recovery", recovery, "--checkpoint-every", "never", program, "--", MIB, ending)
        until(lambda job=job: cluster.call("logs", job)[1], 120) or cannot_tell("the job did not write its file")
        homes = {thread["rank"]: thread["node"] for thread in cluster.listing("threads", job)}
        elsewhere = next(node for node in cluster.nodes if node not in homes.values())
        pool.submit(cluster.call, *(["cancel", job] if ending == "cancel" else ["move", job, "--rank", 1, "--to", elsewhere]))
        wait = pool.submit(cluster.call, "wait", job, limit=120)
        while not wait.done() and "yet to deliver" not in cluster.call("jobs")[1]:
            pass
        print(f"{ending}, recovery by {recovery}: the node dies", "after the end" if wait.done() else "during the delivery")
        cluster.kill(homes[0], *restarted)
        cluster.start(*restarted)
        ended = cluster.call("wait", job, limit=120)[0]
        status, _, err = cluster.call("fetch", job, limit=120)
        if (ended, status) != (130 if ending == "cancel" else 3, 0):
            verdict(False, f"the job had status {ended}, and fetch {status}. {err.strip()}")
        result, printed = (SCRATCH / "result").read_bytes(), int(cluster.call("logs", job)[1].split()[-1])
        (SCRATCH / "result").unlink()
        counts = [int.from_bytes(end, "little") for end in (result[:8], result[-8:])]
        if result[8:-8] != filling[8:-8] or not all(printed <= count < 1 << 32 for count in counts):
            verdict(False, f"the file of {len(result)} bytes is wrong or old: it counts {counts}, and {printed} was printed")
verdict(True, "the file was whole and as new as the last line each time")
