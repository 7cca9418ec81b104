#!/usr/bin/env python3
"""Remote inputs are found by their keys and their base names, and a folder is listed whole, past S3's page of 1,000 keys."""
from stores_rig import SCRATCH, SHARED, Cluster, S3Server, allowing, expect, verdict

server = S3Server()
(server.bucket / "runs/many").mkdir(parents=True)
for nth in range(2100):
    (server.bucket / f"runs/many/{nth}").write_text(f"{nth}\n")
for key in "a/x", "b/x", "runs/many-more", "odd/é +%20&?#.txt":
    server.put(key, key.encode())
server.put("odd/empty", b"")
for folder in SCRATCH / "here/sub", SHARED / "there/sub":
    folder.mkdir(parents=True)
    (folder / "y").write_text(folder.parent.name)


def shell(inputs: list[str], script: str, status: int, out: str = "", err: str = "") -> None:
    expect(cluster, [*(f"--input={it}" for it in inputs), "--with=cat", "bash", "--", "-c", script], status, out, err)


with allowing(Cluster(), server.endpoint) as cluster:
    shell(["s3://bucket/runs/many/"], "cat many/{0..2099}; set runs/*/*; echo $#", 0, "".join(f"{nth}\n" for nth in range(2101)))
    shell(["s3://bucket/a/x"], "cat x a/x", 0, "a/xa/x")
    shell(["s3://bucket/a/x", "s3://bucket/b/x"], "cat a/x b/x; ! [ -e x ]", 0, "a/xb/x")
    shell(["s3://bucket/odd/"], "cat odd/empty odd/*", 0, "odd/é +%20&?#.txt")
    shell(["s3://bucket/odd/empty"], "cat empty", 0)
    shell(["here/sub/y", f"{SHARED.as_uri()}/there/"], "cat here/sub/y there/sub/y; ! [ -e y ]", 0, "herethere")
    shell(["./here/sub/"], "! [ -e sub ] && cd here/sub && cat *", 0, "here")
    shell(["s3://bucket/nothing"], ":", 125, err="s3://bucket/nothing does not exist")
    shell(["s3://bucket/nothing/"], ":", 125, err="no files in s3://bucket/nothing/")
    shell([f"{SHARED.as_uri()}/there"], ":", 125, err="end its URL with `/`")
    shell(["gs://bucket/a"], ":", 125, err="neither s3://")
    for nth in range(10_000):
        (SHARED / f"there/{nth}").touch()
    shell([f"{SHARED.as_uri()}/there/"], ":", 125, err="more than 10000 files")
verdict(True, "each input had its names")
