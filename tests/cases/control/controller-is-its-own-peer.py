#!/usr/bin/env python3
# Needs root.
"""Of three controllers, the one that leads gets a full disk; the other two and etcd are sound. Another must take over, as it would if that
machine had died, so that jobs which print can end. The disk is a tmpfs.
Each controller advertises another name than the one that it has in --peers, as the unit in deploy/ does where the host name is fully qualified.
With the argument `control` the names are the same."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
cluster, mounted = Cluster(nodes=2, heads=3), []
for head in ["head0", "head1", "head2"]:
    words = cluster.commands[head]
    if not sys.argv[1:]:
        words += ["--advertise", words[words.index("--listen") + 1].replace("127.0.0.1", "localhost")]
try:
    for head in ["head0", "head1", "head2"]:
        (cluster.folder / head).mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", cluster.folder / head]).returncode:
            cannot_tell("cannot mount a tmpfs")
        mounted.append(cluster.folder / head)
    with cluster:
        job = cluster.detach("-n", 2, program, "--", "tick", 60)
        until(lambda: "tick 1" in cluster.call("logs", job)[1], 30)
        link = cluster.call("dashboard")[1]
        leader = f"head{next(i for i, url in enumerate(cluster.urls) if link.startswith(url))}"
        subprocess.run(["dd", "if=/dev/zero", f"of={cluster.folder / leader}/filler", "bs=4k"], stderr=subprocess.DEVNULL)
        # This job needs a new file of output.
        job = cluster.detach("-n", 2, program, "--", "tick", 5)
        status, _, err = cluster.call("wait", job, limit=45)
        if status == 0:
            verdict(True, "the job ended although the leader's disk was full")
        print(err.strip(), "| health:", cluster.call("health")[1].splitlines()[0])
        cluster.kill(leader)
        after = cluster.call("wait", job, limit=45)[0]
        verdict(False, f"a job of half a second had status {status} after 45 s under the full leader, and {after} once that was killed")
finally:
    for folder in mounted:
        subprocess.run(["umount", "-l", folder])
