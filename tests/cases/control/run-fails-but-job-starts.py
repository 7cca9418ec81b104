#!/usr/bin/env python3
# Expected to fail.
"""The only controller stalls for a minute while it saves a submission. `run` should wait, or name the job that may exist, or see to it that none does.
Instead it exits 125, "no controller answered", with no id; the job then runs unwatched, and a script that tries again has started it twice."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import threading

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=2) as cluster:
    stalled = threading.Event()
    def stall_at_admission():
        with open(cluster.folder / "head0.log") as log:
            deadline = time.time() + 30
            while time.time() < deadline and "job admitted" not in log.read():
                pass
        os.kill(cluster.running["head0"].pid, signal.SIGSTOP)
        stalled.set()
    threading.Thread(target=stall_at_admission, daemon=True).start()
    status, out, err = cluster.call("run", "--detach", "-n", 1500, program, "--", "file-and-wait", 0, limit=70)
    stalled.wait()
    cluster.signal(signal.SIGCONT, "head0")
    if status == 0:
        cannot_tell("the stall came too late")
    time.sleep(3)
    jobs = [job for job in cluster.listing("jobs") if job["state"] in ("running", "waiting")]
    verdict(status is None or all(job["id"] in out + err for job in jobs), f"run had status {status} ({err.strip()}), and {len(jobs)} job runs")
