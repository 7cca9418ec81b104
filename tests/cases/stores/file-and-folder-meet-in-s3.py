#!/usr/bin/env python3
"""rclone's server cannot hold both `a` and `a/x`, and answers as if it were down. No job may wait for that, or lose the file that is there."""
from stores_rig import Cluster, S3Server, allowing, verdict

BELOW, ARRAY = "mkdir -p a/b; for n in 1 2 3; do echo new > a/b/$n; done", ["--array=1"]
NEW = {f"a/b/{nth}": "new\n" for nth in (1, 2, 3)}
# What is there, the job's options and script, what it must fail with, and what is in sight afterwards. A folder's name ends in `/`.
ROWS = [
    ({"a": "old"}, [], BELOW, "/a is a file where the job needs a folder", {"a": "old"}),
    ({"a/x": "old"}, [], "echo new > a", "/a is a folder where the job needs a file", {"a/x": "old"}),
    ({"a/": ""}, [], "echo new > a", "/a is a folder where the job needs a file", {}),
    ({"": "old"}, ARRAY, "echo new > a", "is a file where the job needs a folder", {".": "old"}),
    ({"a": "old"}, ARRAY, BELOW, "", {"a.before-JOB": "old"} | NEW),
    ({"a/x": "old"}, ARRAY, "echo new > a", "", {"a/x": "old", "a.task-1": "new\n"}),
    # This server keeps an empty folder as an empty file.
    ({"a": "old"}, [], "mkdir a", "", {"a": "old", "a.thread-0": ""}),
    ({"a": "old"}, [], "mkdir -p a/b", "", {"a": "old", "a.thread-0/b": ""}),
    ({"a/x": "old"}, [], "mkdir a", "", {"a/x": "old"}),
    ({"a": ""}, [], BELOW, "", NEW),
    ({"a": ""}, [], "mkdir -p a/b", "", {"a/b": ""}),
]

server, wrong = S3Server(), {}
for nth, (there, *_) in enumerate(ROWS):
    for name, text in there.items():
        path = server.bucket / f"out{nth}" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.mkdir() if name.endswith("/") else path.write_text(text)
with allowing(Cluster(nodes=2, cpus=1), server.endpoint) as cluster:
    jobs = [cluster.detach(*options, f"--output=s3://bucket/out{nth}/", "--with=mkdir", "bash", "--", "-c", script)
            for nth, (_, options, script, *_) in enumerate(ROWS)]
    for nth, (job, (*_, why, wanted)) in enumerate(zip(jobs, ROWS)):
        status, out, err = cluster.call("wait", job, limit=5 if wrong else 240)
        folder = server.bucket / f"out{nth}"
        files = [it for it in [folder, *folder.rglob("*")] if it.is_file() and not it.name.startswith(".")]
        found = {str(it.relative_to(folder)).replace(f"before-{job}", "before-JOB"): it.read_text() for it in files}
        if status is None or bool(status) != bool(why) or why not in out + err or found != wanted:
            wrong[nth] = status, found, err[-200:]
verdict(not wrong, f"of {len(ROWS)} rows, these went wrong: {wrong}")
