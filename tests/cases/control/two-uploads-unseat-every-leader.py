#!/usr/bin/env python3
# Needs root.
"""Three controllers have equal disks, with room for either of two inputs but not for both. Two clients send them at once. No other controller would do better, so the lead
must not go round and round, and a client that is refused must hear that the disk is full. With the argument `control` one client follows the other. The disks are tmpfs."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program, inputs = build(Path(__file__).with_name("jobs.c")), [SCRATCH / "a.dat", SCRATCH / "b.dat"]
for data in inputs:
    data.write_bytes(os.urandom(100 << 20))
cluster, heads = Cluster(nodes=2, heads=3), ["head0", "head1", "head2"]
try:
    for head in heads:
        (cluster.folder / head).mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=130m", "tmpfs", cluster.folder / head]).returncode:
            cannot_tell("cannot mount a tmpfs")
    with cluster:
        cluster.call("run", program, "--", "tick", 1)[0] == 0 or cannot_tell("a job does not succeed alone")
        run = lambda data: cluster.call("run", "--input", data, program, "--", "tick", 1)
        runs = list(ThreadPoolExecutor(1 if sys.argv[1:] else 2).map(run, inputs))
        changes = sum(cluster.log(head).count("not leading: giving way") for head in heads)
        are_told = all(status == 0 or "disk is full" in err for status, _, err in runs)
        verdict(are_told and changes < 3, f"leaders gave way {changes} times, and the runs ended with {[(status, err[:60]) for status, _, err in runs]}")
finally:
    for head in heads:
        subprocess.run(["umount", "-l", cluster.folder / head])
