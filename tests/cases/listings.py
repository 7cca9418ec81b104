"""Listings that may be indexed, for cases whose bug can leave the cluster slow to answer."""
from rig import missed, until


def rows(cluster, *words):
    """Waits for a listing that is not empty."""
    return until(lambda: cluster.listing(*words), 90) or missed(f"`{words[0]}` listed nothing")


def job_row(cluster, job):
    return until(lambda: next((it for it in cluster.listing("jobs") if it["id"] == job), None), 90) or missed("the job is not listed")
