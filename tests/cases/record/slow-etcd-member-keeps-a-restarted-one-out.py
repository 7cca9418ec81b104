#!/usr/bin/env python3
# Expected to fail.
"""An etcd member that restarts catches up by itself, and votes again.

Each sync of the member that leads etcd takes half a second. The cluster goes on taking requests. Another member is restarted, as in an upgrade.
In some runs it has no vote after 40 s.

Its new etcd can be given a list of members that lacks it, probably by the slow one. That etcd then ends, and the whole enrolment is repeated.
CONTROL=1 leaves the disk alone.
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
    restarted, _, slow = sorted(members, key=leads)
    leads(slow) or missed("no member says that it leads")
    if not os.environ.get("CONTROL"):
        (SCRATCH / f"slow-{slow}").write_text("500")
    cluster.call("tenant", "add", "before")[0] == 0 or missed("the cluster takes no request")
    cluster.kill(restarted)
    cluster.start(restarted)
    is_back = until(lambda: votes(restarted), 40)
    cluster.call("tenant", "add", "after")[0] == 0 or missed("the other two lost their quorum")
    said = re.findall(r"not starting etcd.*", cluster.log(restarted))[-1:]
    verdict(is_back, "it votes again" if is_back else f"the other two took writes, and after 40 s it still had no vote: {said}")
