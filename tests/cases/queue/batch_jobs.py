"""What the cases in this folder share."""
import ssl
import urllib.request
from pathlib import Path

from rig import build, verdict

TASK = build(Path(__file__).with_name("task.c"))


def demand(holds, why):
    if not holds:
        verdict(False, why)


def expect(what, found, wanted):
    demand(found == wanted, f"{what}: {str(found)[:600]}, and not {str(wanted)[:600]}")


def info(cluster, job):
    return next((it for it in cluster.listing("jobs") if it["id"] == job), {})


def status(cluster, *words, **options):
    return cluster.call(*words, **options)[0]


def demand_refusal(cluster, words, hint):
    code, _, err = cluster.call(*words, limit=15)
    demand(code == 125 and hint in err, f"{words} gave status {code} and {err!r}")


def demand_each_once(cluster, job, indices, ranks=1):
    wanted = sorted(f"task {index} rank {rank}" for index in indices for rank in range(ranks))
    expect("the lines of the log", sorted(cluster.call("logs", job)[1].splitlines()), wanted)


def most_at_once(jobs, letting_go_s=0):
    """A job's memory is free a moment before it is on record as ended."""
    return max(sum(it["started_at"] <= job["started_at"] < it["ended_at"] - letting_go_s for it in jobs) for job in jobs)


def get(cluster, path):
    """Asks the first controller's API."""
    token = (cluster.keys / "admin.token").read_text().strip()
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=cluster.keys / "head0" / "ca.pem"))
    request = urllib.request.Request(cluster.urls[0] + path, headers={"Authorization": f"Bearer {token}"})
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), trust).open(request, timeout=30).read().decode()
