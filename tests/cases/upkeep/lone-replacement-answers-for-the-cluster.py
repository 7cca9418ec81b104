#!/usr/bin/env python3
# Expected to fail.
"""`health` exits 0 only if a machine may be lost, what the API confirms is durable, and no controller leads from a blank catalog (OPERATIONS, PROMISES).

Trigger: the first head of three dies, and its replacement is started while its flags file is still empty, as step 3 of the set-up leaves it. It founds
a cluster of its own, with the same authority and administrator's token, and the documented `health --wait` asks it first. That exits 0 at once,
though etcd has two members. `tenant revoke` and the like are confirmed too, and never reach the cluster.

Cause: `Client::retry` (crates/client/src/http.rs) believes the first controller that leads anything. A node refuses a stranger that is a minority of its
controllers (`Affiliation::may_leave_for`), but a client that lists three takes the word of one that says that it is alone.

With CONTROL=1 the dead head stays off."""
from rig import Cluster, missed, until, verdict
from upkeep_rig import CONTROL, await_health

with Cluster(nodes=2, heads=3) as cluster:
    await_health(cluster)
    config = cluster.folder / "tenant.toml"
    config.write_text(cluster.call("tenant", "token", "default", "--config")[1])
    cluster.kill("head0", "etcd0")
    cluster.wipe("head0"), cluster.wipe("etcd0")
    until(lambda: cluster.call("tenant", "list")[0] == 0, 60) or missed("two heads did not answer")
    if not CONTROL:
        words = cluster.commands["head0"]
        cluster.commands["head0"] = words[:words.index("--peers")]
        (cluster.folder / "head0.log").unlink()
        cluster.start("head0")
        until(lambda: "leading" in cluster.log("head0") or cluster.running["head0"].poll() is not None, 30)
    status, out, _ = cluster.call("health")
    revoked = cluster.call("tenant", "revoke", "default")[0] == 0
    CONTROL or cluster.kill("head0")
    still_works = revoked and cluster.call("jobs", config=config)[0] == 0
    verdict(status != 0 and not still_works, f"with two heads of three, health had status {status} and said {out.partition(chr(10))[0]!r}; "
            f"a revoked token {'still works' if still_works else 'is refused'}")
