"""What these cases share: a cluster whose default tenant may use one S3 endpoint and one folder."""
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / folder) for folder in ("", "stock")]
from rig import SCRATCH, Cluster, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply
from stock_rig import CHANCE, build, compare, expect, mixed_cluster

__all__ = ["CHANCE", "SCRATCH", "Cluster", "Proxy", "S3Server", "build", "cannot_tell", "compare", "error_reply", "expect", "mixed_cluster", "until", "verdict"]

HERE = Path(__file__).resolve().parent
SHARED = SCRATCH / "shared"
SHARED.mkdir()
MIB = 1 << 20


@contextmanager
def allowing(cluster: Cluster, *endpoints: str) -> Iterator[Cluster]:
    with cluster:
        cluster.call("tenant", "set", "default", "--stores", ",".join([SHARED.as_uri(), *endpoints]))
        yield cluster


def demand(holds: object, why: str) -> None:
    if not holds:
        verdict(False, why)


def about(cluster: Cluster, job: str) -> dict:
    return next((it for it in cluster.listing("jobs") if it["id"] == job), {})


def await_reason(cluster: Cluster, job: str, words: str) -> None:
    demand(until(lambda: words in (about(cluster, job).get("waiting") or ""), 40), f"the job does not say {words!r}: {about(cluster, job)}")


def ending(cluster: Cluster, job: str, status: int, out: str = "", why: str = "") -> None:
    """Demands that the job ends so, and has printed just `out`."""
    got, _, err = cluster.call("wait", job, limit=240)
    printed = cluster.call("logs", job)
    demand((got, printed[1]) == (status, out) and why in err, f"the job gave {got}, {err!r} and {printed}, for {status}, {why!r} and {out!r}")
