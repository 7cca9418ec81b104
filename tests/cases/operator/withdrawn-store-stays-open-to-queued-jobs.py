#!/usr/bin/env python3
"""The administrator takes a shared folder off a tenant's list, while a job of that tenant waits in the queue and has never started.

A tenant reaches only the stores that are listed for it, and "nodes check that list on every request" (SECURITY, Tenants' stores).
Instead the job starts later, lists and reads a file that was made after the folder was withdrawn, and replaces another there.
With CONTROL=1 the folder is withdrawn before the job is submitted.
"""
from operator_rig import CONTROL
from rig import SCRATCH, Cluster, cannot_tell, verdict

store = SCRATCH / "store"
(store / "in").mkdir(parents=True)
(store / "out").mkdir()
with Cluster(nodes=2) as cluster:
    def withdraw():
        cluster.call("tenant", "set", "guest", "--stores", "none")[0] == 0 or cannot_tell("`tenant set` failed")

    cluster.call("tenant", "add", "guest", "--stores", f"file://{store}")
    guest = SCRATCH / "guest.toml"
    guest.write_text(cluster.call("tenant", "token", "guest", "--config")[1])
    first = cluster.detach("sleep", "--", 3, config=guest)
    cluster.call("suspend", first, config=guest)[0] == 0 or cannot_tell("the first job was not suspended")
    if CONTROL:
        withdraw()
    status, job, err = cluster.call("run", "--detach", "--after", first, "--input", f"file://{store}/in/", "--output", f"file://{store}/out",
                                    "sh", "--", "-c", 'read line < in/private; echo "$line"; echo guest > report', config=guest)
    if status != 0:
        verdict(True, "the job was refused") if CONTROL else cannot_tell(err)
    withdraw()
    (store / "in/private").write_text("made after the withdrawal\n")
    (store / "out/report").write_text("the next owner's\n")
    cluster.call("resume", first, config=guest)
    status = cluster.call("wait", job.strip(), config=guest, limit=30)[0]
    read, report = cluster.call("logs", job.strip(), config=guest)[1], (store / "out/report").read_text()
    verdict(status == 125 and "withdrawal" not in read and "owner" in report, f"with no store listed, the job has status {status}, read {read!r} and left {report!r} in the folder")
