#!/usr/bin/env python3
# Needs root.
"""One controller of three has too little room for a running job's input, which the other two hold. The leader dies and comes back, and that one takes over. Then the job's
node dies. The job must be restored on another node, and then a new job with that input must run, since one full disk of three holds up nothing. With the argument `control` the disk has room. The disks are tmpfs."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, data = build(Path(__file__).with_name("jobs.c")), SCRATCH / "input.dat"
data.write_bytes(os.urandom(60 << 20))
cluster, heads = Cluster(nodes=3, heads=3), ["head0", "head1", "head2"]
leader = lambda: next((head for head, url in zip(heads, cluster.urls) if cluster.call("dashboard")[1].startswith(url)), None)


def make_leader(is_wanted):
    for _ in range(20):
        if is_wanted(now := until(leader, 30)):
            return
        cluster.kill(now)
        until(leader, 30)
        cluster.start(now)
        time.sleep(1)
    cannot_tell("the wrong controller leads")


small = cluster.folder / "head0"
small.mkdir()
if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={200 if sys.argv[1:] else 48}m", "tmpfs", small]).returncode:
    cannot_tell("cannot mount a tmpfs")
try:
    with cluster:
        make_leader(lambda head: head != "head0")
        job = cluster.detach("--input", data, program, "--", "tick", 200)
        until(lambda: "tick 12" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
        make_leader(lambda head: head == "head0")
        cluster.kill(cluster.listing("threads", job)[0]["node"])
        status, _, err = cluster.call("wait", job, limit=60)
        if status == 0:
            make_leader(lambda head: head == "head0")
            status, _, err = cluster.call("run", "--input", data, program, "--", "tick", 1)
            verdict(status == 0, f"the job ended, and a new one had status {status}. {err.strip()}")
        print(err.strip(), "| leader:", leader(), "|", cluster.call("jobs")[1], cluster.call("health")[1])
        cluster.kill("head0")
        verdict(False, f"the job had status {status} after 60 s, and {cluster.call('wait', job, limit=60)[0]} once that controller was killed")
finally:
    subprocess.run(["umount", "-l", small])
