#!/usr/bin/env python3
"""A task that writes past the tenant's storage limit must fail alone (Q8, I9).

A tenant may store 8 MiB. In an array of six, three at a time, task 0 writes a file of 12 MiB and the others 1 KiB each, and then work on. Once task 0 has
failed, the operator raises the limit. The other five should succeed, and their files be delivered. Instead the running tasks are ended with 125 at the same instant as
task 0, their files are thrown away, and the queued ones are shown as cancelled. CONTROL=1 runs the same work as six plain jobs."""
# Expected to fail.
from queue_common import CONTROL, STEPS, must
from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    must(cluster, "tenant", "set", "default", "--max-storage", "8MiB")
    work = [STEPS, "--", "write-kib", 1, "sleep-ms", 1000, "if-task", 0, "write-kib", 12 << 10, "if-task", 0, "exit", 0, "sleep-ms", 15_000]
    if CONTROL:
        tasks = [cluster.detach("--env", f"TIDEWATER_INDEX={index}", *work) for index in range(6)]
    else:
        array = cluster.detach("--array", "0-5%3", *work)
        tasks = [f"{array}_{index}" for index in range(6)]
    first = cluster.call("wait", tasks[0])[0]
    must(cluster, "tenant", "set", "default", "--max-storage", "unlimited")
    others = [cluster.call("wait", it)[0] for it in tasks[1:]]
    for it in tasks[1:]:
        cluster.call("fetch", it, "--output-dir", SCRATCH / "files")
    files = sorted(it.name for it in SCRATCH.glob("files/out.*"))
verdict(first != 0 and others == [0] * 5 and len(files) == 5, f"task 0 ended with {first}, and the others with {others} and the files {files}")
