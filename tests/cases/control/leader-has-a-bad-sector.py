#!/usr/bin/env python3
"""One file on the leading controller's disk can no longer be read, as with a bad sector. The other two have it, so the leader must fetch it again or give way, as it does for rot.
First it is an ended job's output, which is then asked for. Then it is a running job's input, and that job's node dies. With the argument `rot` the file is garbled instead."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

here, note = Path(__file__).resolve().parent, SCRATCH / "bad"
program = build(here / "jobs.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "bad-sector.c", "-o", SCRATCH / "bad-sector.so"], check=True)
cluster, heads = Cluster(nodes=3, heads=3), ["head0", "head1", "head2"]
for head in heads:
    cluster.env[head] = {"LD_PRELOAD": str(SCRATCH / "bad-sector.so"), "BAD_SECTOR": str(note)}


def spoil(folder):
    link = cluster.call("dashboard")[1]
    leader = next(head for head, url in zip(heads, cluster.urls) if link.startswith(url))
    file = max((cluster.folder / leader / folder).iterdir(), key=lambda file: file.stat().st_size)
    if sys.argv[1:]:
        file.chmod(0o644)
        file.write_bytes(bytes(file.stat().st_size))
    else:
        note.unlink(missing_ok=True)
        note.symlink_to("%d %d %d" % (file.stat().st_ino, *divmod(file.stat().st_mtime_ns, 10**9)))
    return leader


with cluster:
    ended = cluster.detach(program, "--", "file", 1)
    cluster.call("wait", ended)
    cluster.call("health", "--wait")
    spoil("output")
    logs = cluster.call("logs", ended, limit=25)
    print("logs of the ended job:", logs)

    (data := SCRATCH / "input.dat").write_bytes(os.urandom(4 << 20))
    job = cluster.detach("--input", data, program, "--", "tick", 50)
    until(lambda: "tick 12" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    leader = spoil("blobs")
    cluster.kill(cluster.listing("threads", job)[0]["node"])
    status, _, err = cluster.call("wait", job, limit=30)
    if status != 0:
        print(err.strip(), "|", cluster.log(leader).splitlines()[-1])
        cluster.kill(leader)
        print("once that controller was killed:", cluster.call("wait", job)[0])
    verdict(logs[:2] == (0, "before\nafter\n") and status == 0, f"`logs` had status {logs[0]}, and the running job {status}")
