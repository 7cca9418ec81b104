#!/usr/bin/env python3
"""etcd reaches its quota (lowered here to 16 MiB) while a member is joining, which is then sent a snapshot. etcd 3.4.23 can corrupt a file
that is defragmented meanwhile. Each rename in a member takes a second longer, which stretches both a defragmentation and a snapshot.
By etcd's own logs, no member may be defragmented while it applies a snapshot, or while another is defragmented."""
import json
from datetime import datetime
from itertools import combinations
from pathlib import Path

from etcd_members import outgrow_the_log, wrap_etcd
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

GATE, WAITING = SCRATCH / "gate", SCRATCH / "waiting"
SLOW_RENAMES = "strace -D -f --seccomp-bpf -o /dev/null -e trace=renameat -e inject=renameat:delay_enter=1000000"


def spans(index, begins, ends):
    """The times between such lines of a member's log."""
    found = []
    for line in cluster.log(f"etcd{index}").splitlines():
        if line.startswith('{"level"') and line.endswith("}") and (entry := json.loads(line))["msg"] in (begins, ends):
            at = datetime.strptime(entry["ts"], "%Y-%m-%dT%H:%M:%S.%f%z").timestamp()
            if entry["msg"] == begins:
                found.append([at, at])
            found[-1][1] = at
    return found


def overlap(one, other):
    return one[0] < other[1] and other[0] < one[1]


def fill():
    def alarms():
        return cluster.log("etcd0").count('"alarm raised"')

    before = alarms()
    for _ in range(1000):
        job = cluster.call("run", "--detach", program, "--", "tick", 1, "x" * 125_000, "y" * 125_000, limit=1)[1]
        if alarms() > before:
            return
        cluster.call("cancel", "--force", job.strip(), limit=1)
    cannot_tell("the quota was not reached")


def await_health():
    until(lambda: cluster.call("health", "--wait", limit=10)[0] == 0 and cluster.call("tenant", "set", "kept", "--weight", 2)[0] == 0, 90) or verdict(False, "the cluster did not become healthy")


program = build(Path(__file__).with_name("jobs.c"))
wait_at_the_gate = f'while [ "$1" != --version ] && [ -e {GATE} ]; do touch {WAITING}; sleep 0.05; done'
wrap_etcd(f"--quota-backend-bytes={16 << 20} --log-level=info", wait_at_the_gate, SLOW_RENAMES)
with Cluster(nodes=1, heads=3) as cluster:
    cluster.call("tenant", "add", "kept")
    await_health()
    outgrow_the_log(cluster)
    GATE.touch()
    cluster.kill("etcd2")
    cluster.start("etcd2")
    until(WAITING.exists, 60) or cannot_tell("the member did not enrol")
    fill()
    GATE.unlink()
    await_health()
    fill()
    await_health()
    defragmented = [spans(index, "defragmenting", "defragmented") for index in range(3)]
    applied = [spans(index, "applying snapshot", "applied snapshot") for index in range(3)]
    if any(overlap(*pair) for pair in combinations([it for own in defragmented for it in own], 2)):
        verdict(False, f"two members were defragmented at once: {defragmented}")
    if any(overlap(one, other) for index in range(3) for one in defragmented[index] for other in applied[index]):
        verdict(False, f"a member was defragmented at {defragmented} while it applied a snapshot at {applied}")
    (all(defragmented) and applied[2]) or cannot_tell(f"defragmented at {defragmented}, and applied snapshots at {applied}")
    status, out, err = cluster.call("run", "--tenant", "kept", program, "--", "tick", 1)
    verdict((status, out) == (0, "tick 0\n"), f"{sum(map(len, defragmented))} defragmentations took turns, and a job then had status {status} {err.strip()}")
