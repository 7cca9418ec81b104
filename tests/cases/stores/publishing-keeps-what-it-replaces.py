#!/usr/bin/env python3
"""Jobs and arrays are run again in one folder. Readers find the latest result under its name, and nothing that was there is lost."""
import os
from pathlib import Path

from stores_rig import SHARED, Cluster, S3Server, allowing, demand, verdict


def run(url: str, script: str, *flags: str) -> str:
    status, _, err = cluster.call("run", *flags, f"--output={url}/", "--with=mkdir", "--with=seq", "bash", "--", "-c", f"i=$TIDEWATER_INDEX; {script}")
    demand(status == 0 or "exit" in script, f"{script!r} gave {status}: {err}")
    return err


def holds(folder: Path, in_sight: dict[str, str], hidden: list[str]) -> None:
    """A kept file's name is given without its job's id."""
    files = [(str(it.relative_to(folder)), it.read_text().strip()) for it in folder.rglob("*") if it.is_file()]
    seen = sorted((name.split(".before-")[0] + ".before" * (".before-" in name), text) for name, text in files if ".tidewater-" not in name)
    kept = sorted(text for name, text in files if ".tidewater-" in name)
    demand((seen, kept) == (sorted(in_sight.items()), sorted(hidden)), f"{folder} has {str(files)[:2000]}")


server = S3Server()
with allowing(Cluster(), server.endpoint) as cluster:
    for url, top in (SHARED.as_uri(), SHARED), ("s3://bucket", server.bucket):
        large = "\n".join(map(str, range(1, 2_000_001)))
        demand("before" not in run(f"{url}/plain", "echo old > a; echo same > b; seq 2000000 > c"), "a new folder got a notice")
        demand(".tidewater-NAME.before-" in run(f"{url}/plain", "echo new > a; echo same > b; echo short > c"), "there was no notice")
        holds(top / "plain", {"a": "new", "b": "same", "c": "short"}, ["old", large])
        listed = cluster.call("run", f"--input={url}/plain/", "ls", "--", "-A", "plain")[1].split()
        demand(listed == ["a", "b", "c"], f"a later job finds {listed}")

        for word in "old", "new":
            run(f"{url}/own", f"echo {word} $i > $i", "--array=0-2")
        holds(top / "own", {str(it): f"new {it}" for it in range(3)}, [f"old {it}" for it in range(3)])

        run(f"{url}/clash", "echo plain > r")
        demand("NAME.task-INDEX" in run(f"{url}/clash", "echo old $i > r", "--array=0-2"), "the array did not tell of the clash")
        holds(top / "clash", {"r.before": "plain"} | {f"r.task-{it}": f"old {it}" for it in range(3)}, [])
        run(f"{url}/clash", "echo new $i > r", "--array=0-2")
        holds(top / "clash", {"r.before": "plain"} | {f"r.task-{it}": f"new {it}" for it in range(3)}, [f"old {it}" for it in range(3)])

        run(f"{url}/failed", "echo $i > r; exit $((i > 1))", "--array=0-3")
        for index in 2, 3:
            run(f"{url}/failed", "echo $i > r", f"--array={index}")
        holds(top / "failed", {"r.task-0": "0", "r.task-1": "1", "r.task-2": "2", "r": "3"}, [])
        run(f"{url}/failed", "echo again > r", "--array=3")
        holds(top / "failed", {"r.task-0": "0", "r.task-1": "1", "r.task-2": "2", "r": "again"}, ["3"])
        for job in cluster.listing("jobs"):
            cluster.call("rm", job["id"])
        run(f"{url}/failed", "echo $i > r", "--array=4")
        holds(top / "failed", {"r.task-0": "0", "r.task-1": "1", "r.task-2": "2", "r.before": "again", "r": "4"}, ["3"])

    (SHARED / "home").mkdir()
    (SHARED / "home/.done").write_text("old")
    (SHARED / "home/.profile").write_text("")
    status, _, err = cluster.call("run", f"--output={SHARED.as_uri()}/home/", "bash", "--", "-c", "echo new > .done; echo new > a")
    demand(status == 125 and ".done" in err, f"a job whose dot file stays stale gave {status}: {err}")
    holds(SHARED / "home", {".done": "old", ".profile": "", "a": "new"}, [])
    demand(not any(name.endswith(".partial") for _, folders, files in os.walk(SHARED) for name in folders + files), "there is litter")
verdict(True, "each name had the latest result, and the earlier ones were kept")
