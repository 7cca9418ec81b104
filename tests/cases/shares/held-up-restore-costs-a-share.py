#!/usr/bin/env python3
# Expected to fail.
"""Two tenants of equal weight compute on two nodes. The workers of one are killed, and its next are held stopped for 25 s while they restore
the threads. In the minute that begins with the kill, each should have half of the CPU that they get between them.

The other tenant runs meanwhile, and at most 3 s of a share are repaid. In the control the restore is not held up."""
import contextlib

from rig import *

HOLD_S = 0 if os.environ.get("CONTROL") else 25
program, cpu_s = build(Path(__file__).with_name("share_loads.c")), {}


def workers(job):
    """The job's workers, whose CPU seconds it notes."""
    found = []
    for pid in [pid for node in cluster.nodes for pid in cluster.family(node)[1:]]:
        with contextlib.suppress(OSError):
            if job in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                cpu_s[job, pid] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
                found.append(pid)
    return found


def used(job):
    workers(job)
    return sum(seconds for (of, _), seconds in cpu_s.items() if of == job)


def send(number, job):
    for pid in workers(job):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def is_saved(job):
    return [it["checkpoint_age_s"] is not None for it in cluster.listing("threads", job)] == [True, True]


with Cluster(nodes=2, cpus=0.25) as cluster:
    cluster.workers_may_crash = True
    cluster.call("tenant", "add", "rival")
    held = cluster.detach("-n", 2, "--checkpoint-every", "5s", program, "--", "spin", 1)
    jobs = held, cluster.detach("-n", 2, "--tenant", "rival", program, "--", "spin", 1)
    if not until(lambda: min(map(used, jobs)) > 1 and is_saved(held), 90):
        cannot_tell("the jobs did not run")
    before, began = list(map(used, jobs)), time.monotonic()
    send(signal.SIGKILL, held)
    while time.monotonic() < began + HOLD_S:
        send(signal.SIGSTOP, held)
        time.sleep(0.002)
    if HOLD_S and used(held) > before[0] + 0.2:
        missed("the threads ran again before their workers were stopped")
    send(signal.SIGCONT, held)
    back = used(held)
    time.sleep(max(0, began + 60 - time.monotonic()))
    got = [used(job) - was for job, was in zip(jobs, before, strict=True)]
    if not until(lambda: used(held) > back + 1, 90):
        cannot_tell("the threads never ran again")
    error = got[0] / (sum(got) / 2) - 1
    verdict(abs(error) <= 0.1, f"the tenant that was restored got {got[0]:.1f} CPU seconds and the other {got[1]:.1f} ({error:+.0%})")
