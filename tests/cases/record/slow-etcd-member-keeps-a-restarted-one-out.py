#!/usr/bin/env python3
"""An etcd member that restarts catches up by itself, and votes again.

Each sync of the member that leads etcd takes half a second. The cluster goes on taking requests. Another member is restarted, as in an upgrade.
It must vote again while that disk is still slow.

`Supervisor::await_admission` in catalog/src/member/supervisor.rs believed in a quorum only if one read answered within 400 ms, and such a read waits for
the leader's sync. So the member never started its etcd, and logged that the others had no leader. CONTROL=1 leaves the disk alone.
"""
import json
import os
import re
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, missed, until, verdict

subprocess.run(["gcc", "-O2", Path(__file__).with_name("slow-syncs.c"), "-o", SCRATCH / "slow-syncs"], check=True)
cluster, members = Cluster(nodes=1, heads=3), ["etcd0", "etcd1", "etcd2"]
client_port = lambda name: cluster.port + 10 * members.index(name) + 2
for name in members:
    cluster.wrappers[name] = [SCRATCH / "slow-syncs", SCRATCH / f"slow-{name}"]


def leads(name):
    keys, url = cluster.keys / "head0", f"https://127.0.0.1:{client_port(name)}/metrics"
    page = subprocess.run(["curl", "-sk", "--noproxy", "*", "-m10", "--cert", keys / "cert.pem", "--key", keys / "key.pem", url], capture_output=True, check=False)
    return b"\netcd_server_is_leader 1" in page.stdout


def votes(name):
    status, report, _ = cluster.call("health", "--json", limit=20)
    return status is not None and report and not any(f":{client_port(name)} " in risk for risk in json.loads(report)["catalog"]["risks"])


with cluster:
    cluster.call("health", "--wait")[0] == 0 or missed("the members did not all come to vote")
    slow = until(lambda: next(filter(leads, members), None), 120) or missed("no member says that it leads")
    restarted = next(it for it in members if it != slow)
    if not os.environ.get("CONTROL"):
        (SCRATCH / f"slow-{slow}").write_text("500")
    cluster.call("tenant", "add", "before")[0] == 0 or missed("the cluster takes no request")
    cluster.kill(restarted)
    starts = lambda: cluster.log(restarted).count("starting etcd: ")
    starts_before = starts()
    cluster.start(restarted)
    # That takes one read. With a longer wait, a read that is quick by chance could hide the bug.
    is_back = until(lambda: starts() > starts_before, 30) and until(lambda: votes(restarted), 120)
    cluster.call("tenant", "add", "after")[0] == 0 or missed("the other two lost their quorum")
    said = re.findall(r"not starting etcd.*", cluster.log(restarted))[-1:]
    verdict(is_back, "it votes again" if is_back else f"the other two took writes, and it got no vote: {said}")
