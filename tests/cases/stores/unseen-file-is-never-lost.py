#!/usr/bin/env python3
"""A job that cannot keep what it would replace, or that appends to a file it never saw, leaves that file alone and fails."""

from stores_rig import (
    SCRATCH,
    SHARED,
    Cluster,
    Proxy,
    S3Server,
    allowing,
    demand,
    error_reply,
    verdict,
)

server, elsewhere = S3Server(), SCRATCH / "elsewhere"
proxy = Proxy(server)
elsewhere.mkdir()


def run(url: str, script: str, *flags: str) -> tuple[int, str]:
    return cluster.call("run", *flags, f"--output={url}/out/", "bash", "--", "-ec", script, cwd=elsewhere)[::2]


def write_only(head: str) -> bytes | None:
    """As S3 answers credentials that may only write. The server itself ignores the condition."""
    method, target = head.split()[:2]
    if method == "POST" and "if-none-match: *" in head.lower() and (server.bucket.parent / target.split("?")[0][1:]).exists():
        return error_reply(412, "PreconditionFailed")
    return error_reply(403, "AccessDenied") if method in ("HEAD", "GET") else None


with allowing(Cluster(), proxy.endpoint) as cluster:
    for url, out in (SHARED.as_uri(), SHARED / "out"), ("s3://bucket", server.bucket / "out"):
        for script, status, table in ("echo 1 >> table", 0, "1\n"), ("echo 2 >> table; : > other", 125, "1\n"), (": > table; echo 3 >> table", 0, "3\n"):
            got, err = run(url, script)
            demand((got, (out / "table").read_text()) == (status, table) and ("without seeing" in err) == bool(status), f"{script!r} gave {got}: {err}")
        demand((out / "other").exists(), "the failed job's other result was not published")
        got, err = run(url, "echo 4 >> table", f"--input={url}/out/table")
        demand((got, (out / "table").read_text()) == (0, "3\n4\n"), f"an append to an input gave {got}: {err}")
        (elsewhere / "table").write_text("3\n")
        got, err = run(url, "echo 5 >> table")
        demand((got, (out / "table").read_text()) == (125, "3\n4\n"), f"an append to an older version gave {got}: {err}")
        (elsewhere / "table").unlink()
    proxy.on_request = write_only
    outcomes = [run("s3://bucket", f"echo {word} > result") for word in ("old", "new")]
text = (server.bucket / "out/result").read_text()
verdict([it[0] for it in outcomes] == [0, 125] and text == "old\n", f"jobs that may only write gave {outcomes}, and left {text!r}")
