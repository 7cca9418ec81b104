#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""A backup of three heads restores the tenants, their tokens and all ended output, and a dead head may be replaced at a new address (OPERATIONS).

Trigger: the backup is taken by the documented steps. Then two heads are lost, which is what a backup is for. Their replacements have the same names and
new addresses, which go into every flag and certificate. The documented restore follows, and no controller ever leads.

Cause: the head that was archived last has the best log, so it rebuilds etcd (`Supervisor::attempt`, crates/catalog/src/member/rebuild.rs). etcd's
`--force-new-cluster` keeps that member's old peer URL, and nothing updates it. `enrol_as_learner` (supervisor.rs) hands the old URL to each joiner,
whose etcd cannot reach it and exits, again and again.

With CONTROL=1 the replacements have the old addresses."""
import subprocess

from own_limits import keep_in_memory
from rig import SCRATCH, Cluster, missed, until, verdict
from upkeep_rig import CONTROL, await_health, last_words, stop

keep_in_memory(4)
with Cluster(nodes=2, heads=3) as cluster:
    status = cluster.call("tenant", "add", "genomics")[0]
    job = cluster.detach("--tenant", "genomics", "echo", "--", "a result")
    (status, cluster.call("wait", job)[0]) == (0, 0) or missed("the job did not succeed")
    for index in range(3):
        await_health(cluster)
        stop(cluster, *(names := [f"head{index}", f"etcd{index}"]))
        subprocess.run(["tar", "-C", cluster.folder, "--sparse", "-cf", SCRATCH / f"{index}.tar", *names], check=True)
        cluster.start(*names)
    await_health(cluster)

    cluster.kill(*list(cluster.running))
    for name in cluster.commands:
        cluster.wipe(name)
    host = "127.0.0.1" if CONTROL else "127.0.0.2"

    def moved(word):
        for port in range(cluster.port + 10, cluster.port + 30):
            word = str(word).replace(f"127.0.0.1:{port}", f"{host}:{port}")
        return word

    for name in "head1", "head2":
        cluster.certs("controller", name, "--host", host)
    cluster.commands = {name: list(map(moved, words)) for name, words in cluster.commands.items()}
    cluster.config.write_text(moved(cluster.config.read_text()))
    for index in range(3):
        subprocess.run(["tar", "-C", cluster.folder, "-xf", SCRATCH / f"{index}.tar"], check=True)
        (cluster.folder / f"etcd{index}.log").unlink()
        cluster.start(f"etcd{index}", f"head{index}")

    def failed_joins():
        return sum(cluster.log(f"etcd{index}").count("etcd ended") for index in range(3))

    def is_restored():
        return cluster.call("logs", job, limit=2)[1] == "a result\n"

    until(lambda: failed_joins() >= 16 or is_restored(), 120) or missed("the restore neither worked nor failed")
    if is_restored():
        verdict(True, "the restored cluster has the job's output")
    verdict(False, f"no controller leads after {failed_joins()} failed joins; etcd2 says: {last_words(cluster, 'etcd2')}")
