#!/usr/bin/env python3
"""`health` exits 0 only if a machine may be lost, and what the API confirms is durable (OPERATIONS, PROMISES).

The first head of three dies, and its replacement is started while its flags file is still empty. It founds a cluster of its own, with the same
authority and administrator's token, and clients ask it first. Their answers must still come from the two sound heads.

With CONTROL=1 the dead head stays off."""
from rig import Cluster, missed, until, verdict
from upkeep_rig import CONTROL, await_health

with Cluster(nodes=1, heads=3) as cluster:
    def answer(*words, **options):
        """The first that is not a complaint that no controller leads."""
        def attempt():
            status, out, err = cluster.call(*words, **options)
            return status is not None and "no controller answered" not in err and (status, out, err)

        return until(attempt, 120) or missed(f"no controller answered {words}")

    await_health(cluster)
    config = cluster.folder / "tenant.toml"
    config.write_text(answer("tenant", "token", "default", "--config")[1])
    cluster.kill("head0", "etcd0")
    cluster.wipe("head0"), cluster.wipe("etcd0")
    if not CONTROL:
        words = cluster.commands["head0"]
        cluster.commands["head0"] = words[:words.index("--peers")]
        (cluster.folder / "head0.log").unlink()
        cluster.start("head0")
        until(lambda: "leading in term" in cluster.log("head0"), 120) or missed("the replacement founded no cluster")
    is_served, is_safe = answer("jobs", config=config)[0] == 0, answer("health")[0] == 0
    answer("tenant", "revoke", "default")[0] == 0 or missed("the token was not revoked")
    CONTROL or cluster.kill("head0")
    still_works = answer("jobs", config=config)[0] == 0
    verdict(is_served and not is_safe and not still_works,
            f"with two heads of three, a tenant was {'served' if is_served else 'refused'}, health was {'content' if is_safe else 'not content'}, "
            f"and a revoked token {'still works' if still_works else 'is refused'}")
