#!/usr/bin/env python3
"""head2 is replaced at a new address by the steps in OPERATIONS, and `health` is content. While the operator restarts etcd0 for its new flags,
the new head loses its disk and comes back. All three machines are up, so the cluster must mend itself.
With CONTROL=1 etcd1 has been restarted for its new flags already."""
from operator_rig import CONTROL, stop
from rig import Cluster, cannot_tell, until, verdict

with Cluster(nodes=1, heads=3) as cluster:
    def wait_for_health():
        until(lambda: cluster.call("health", "--wait")[0] == 0, 120) or cannot_tell("health was not content")

    def moved(word):
        for port in range(cluster.port + 20, cluster.port + 23):
            word = str(word).replace(f"127.0.0.1:{port}", f"127.0.0.2:{port}")
        return word

    wait_for_health()
    cluster.kill("head2", "etcd2")
    cluster.certs("controller", "head2", "--host", "127.0.0.2")
    cluster.commands = {name: list(map(moved, words)) for name, words in cluster.commands.items()}
    cluster.config.write_text(moved(cluster.config.read_text()))
    for name in "etcd2", "head2":
        cluster.wipe(name)
        cluster.start(name)
    for name in ["head0", "head1"] + ["etcd1"] * CONTROL:
        name.startswith("head") or wait_for_health()
        stop(cluster, name)
        cluster.start(name)
    wait_for_health()
    CONTROL or until(lambda: "etcd has a member at 127.0.0.2" in cluster.log("etcd1"), 60)
    stop(cluster, "etcd0")
    until(lambda: cluster.call("tenant", "set", "default", "--weight=2")[0] == 0, 60) or cannot_tell("two members took no write")
    cluster.kill("etcd2")
    cluster.wipe("etcd2")
    cluster.start("etcd0", "etcd2")
    answers = until(lambda: cluster.call("tenant", "set", "default", "--weight=3", limit=10)[0] == 0, 120)
    verdict(bool(answers), "the cluster mended itself" if answers else f"no controller leads after 120 s; etcd0 says: {cluster.log('etcd0').splitlines()[-1]}")
