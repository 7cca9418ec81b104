#!/usr/bin/env python3
"""A success's files appear under --output, each under a name of its own. A failure publishes nothing, and loses nothing."""
import os
from pathlib import Path

from stores_rig import (
    SCRATCH,
    SHARED,
    Cluster,
    Proxy,
    S3Server,
    allowing,
    await_reason,
    demand,
    ending,
    error_reply,
    expect,
    verdict,
)


def holds(folder: Path, files: dict[str, str]) -> None:
    found = {str(file.relative_to(folder)): file.read_text() for file in folder.rglob("*") if file.is_file()}
    demand(found == files and not list(folder.glob(".tidewater*")), f"{folder} holds {found}, and not {files}")


server = S3Server()
proxy, SHELL = Proxy(server), ["--with=mkdir", "bash", "--", "-c"]
with allowing(Cluster(), proxy.endpoint) as cluster:
    for url, folder in ("s3://bucket", server.bucket), (SHARED.as_uri(), SHARED):
        script = 'r=$TIDEWATER_RANK; mkdir d; printf $r > same; : > "d/é +%20$r"; printf x > /tmp/scratch'
        expect(cluster, ["-n2", f"--output={url}/ranks", *SHELL, script], 0)
        holds(folder / "ranks", {"same": "0", "same.thread-1": "1", "d/é +%200": "", "d/é +%201": ""})
        demand(not (SCRATCH / "same").exists(), "the files were fetched as well")

        job = cluster.detach("--array=0-2%1", f"--output={url}/tasks/", *SHELL, "i=$TIDEWATER_INDEX; printf $i > same; : > $i; ((i != 0))")
        ending(cluster, job, 1)
        holds(folder / "tasks", {"same.task-1": "1", "same.task-2": "2", "1": "", "2": ""})

        expect(cluster, [f"--output={url}/many", *SHELL, "for i in {0..299}; do printf $i > $i; done"], 0)
        holds(folder / "many", {str(nth): str(nth) for nth in range(300)})

        status, _, err = cluster.call("run", f"--output={url}/failed", *SHELL, "printf half > a; exit 3")
        demand(status == 3, err)
        cluster.call(*err.split("`")[-2].split()[1:], f"--output-dir={folder.name}-here")
        holds(folder / "failed", {})
        holds(SCRATCH / f"{folder.name}-here", {"a": "half"})

    (SHARED / "up").symlink_to("..")
    expect(cluster, [f"--output={SHARED.as_uri()}/up/out", "true"], 125, err="leads out of")
    expect(cluster, [f"--output={SCRATCH.as_uri()}/out", "true"], 125, err="may not use")
    for status, code in (403, "ExpiredToken"), (503, "SlowDown"):
        proxy.on_request = lambda head, reply=error_reply(status, code): reply if head.startswith("PUT") else None  # noqa: B008
        job = cluster.detach("--output=s3://bucket/refused", *SHELL, "printf kept > a")
        if status == 503:
            await_reason(cluster, job, code)
            cluster.call("cancel", "--force", job)
        ending(cluster, job, *((125, "", code) if status == 403 else (130,)))
        cluster.call("fetch", job, "--output-dir", job)
        holds(SCRATCH / job, {"a": "kept"})
    os.environ["AWS_SECRET_ACCESS_KEY"] = "wrong"
    expect(cluster, ["--output=s3://bucket/out", "true"], 125, err="cannot write the output")
verdict(True, "each success was published, and nothing else")
