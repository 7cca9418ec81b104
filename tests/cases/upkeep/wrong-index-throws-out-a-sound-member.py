#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""With three heads any one may be lost, and a dead one is replaced by an empty one while the other two carry on (PROMISES, OPERATIONS).

Trigger: the third head dies. Its replacement is given the flags as OPERATIONS prints them, with `--index 0` left in. It removes the first head's
running member from etcd, so the two sound heads lose their quorum. The operator stops it, empties its folder and gives it the right index.
The first head's log now ends with its own removal, etcd panics on that, and the data is put aside as damaged. If that log was the best,
the members then say for ever that "too many disks are lost", though only one was.

Cause: `Supervisor::enrol_as_learner` (crates/catalog/src/member/supervisor.rs) removes whichever member has the URL that `--index` names, and asks
`is_serving` only of members at other addresses. With host names it listens on 0.0.0.0, and nothing checks the name against its certificate.

With CONTROL=1 the replacement has the right index."""
from three_machines import three_machines  # It must come first.

# isort: split
from rig import missed, until, verdict
from upkeep_rig import CONTROL, await_health, last_words

with three_machines() as cluster:
    def takes_a_write():
        return cluster.call("tenant", "set", "default", "--weight=2", limit=3)[0] == 0

    def replace(index):
        cluster.kill("etcd2")
        cluster.wipe("etcd2")
        cluster.commands["etcd2"][-1] = index
        cluster.start("etcd2")

    def is_thrown_out():
        return "etcd ended" in cluster.log("etcd0")

    def is_hopeless():
        return "too many disks are lost" in last_words(cluster, "etcd1")

    await_health(cluster)
    for name in "etcd0", "etcd1", "etcd2":
        (cluster.folder / f"{name}.log").write_text("")
    cluster.kill("head2")
    cluster.wipe("head2")
    cluster.start("head2")
    replace(2 if CONTROL else 0)
    until(lambda: is_thrown_out() or "votes again" in cluster.log("etcd2"), 15)
    if not is_thrown_out():
        verdict(until(takes_a_write, 60), "the first head's member was left alone, and the cluster was asked for a write")
    went_on = takes_a_write()
    replace(2)
    until(lambda: is_hopeless() or takes_a_write(), 60) or missed("the cluster neither came back nor gave up")
    verdict(False, f"the first head's member was thrown out, and the cluster {'went on' if went_on else 'stopped'}; with the right index, "
            + (f"the second says: {last_words(cluster, 'etcd1')}" if is_hopeless() else "it came back"))
