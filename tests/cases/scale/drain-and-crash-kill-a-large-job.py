#!/usr/bin/env python3
"""`swarm` runs as 38,000 plain Rust threads on four nodes. Five times, one node is drained while another crashes, and then both come back.
No worker may be given more threads than it can map: the rest must wait, and the job must live. It needs cargo and 4 GiB of memory, and takes three minutes.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

if Path("/proc/sys/vm/max_map_count").read_text().strip() != "65530":
    skip("this kernel is not set to the vm.max_map_count of 65530 that the case is sized for")
swarm = subprocess.check_output([BIN, "build", "--bin", "swarm", "--locked", "--quiet"], cwd="scenarios/programs", text=True,
                                env=os.environ | {"CARGO_TARGET_DIR": str(SCRATCH / "target")}).strip()
most = 0


def failure():
    global most
    most = max([most, *(node["threads"] for node in cluster.listing("nodes"))])
    time.sleep(0.4)
    return next((job["reason"] for job in cluster.listing("jobs") if job["state"] == "failed"), None)


with Cluster(nodes=4, cpus=1, memory="16GiB") as cluster:
    cluster.detach("-n", 38000, "--checkpoint-every", "never", swarm, "--", "--seed", 1, "--from", int(time.time()), "--rounds", 100, "--period", 10)
    time.sleep(12)
    for turn in range(5):
        drained, killed = ("node1", "node3") if turn % 2 else ("node0", "node2")
        cluster.call("drain", drained, limit=2)
        cluster.kill(killed)
        if reason := until(failure, 21):
            break
        cluster.start(killed)
        cluster.call("undrain", drained)
        time.sleep(3)
    verdict(not reason, f"a node was given {most} threads, and in turn {turn + 1} the job " + (f"failed: {reason}" if reason else "still runs"))
