#!/usr/bin/env python3
"""A user gives a job `<(command)` as an argument, as is usual for `bwa mem ref <(zcat reads.gz)`.

Promise: no file passes for absent. One that cannot be sent fails the job with 125, whatever a script does with errors.
Trigger: the argument is /dev/fd/N, a descriptor that `run` inherits. CONTROL=1 gives a named pipe, which does fail the job.
Cause: /dev/fd is the job's own, and `run` did not look for such arguments. So the open failed with ENOENT, and the pipeline counted no lines.
"""

import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
work.mkdir()
reader, writer = os.pipe()
os.write(writer, b"1\n2\n3\n")
os.close(writer)
path = f"/dev/fd/{reader}"
if os.environ.get("CONTROL"):
    os.mkfifo(path := work / "pipe")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call(
        "run",
        "sh",
        "--",
        "-c",
        'cat "$1" | wc -l',
        "sh",
        path,
        cwd=work,
        pass_fds=[reader],
    )
verdict(
    (status == 125 and str(path) in err) or (status, out) == (0, "3\n"),
    f"natively it counts 3 lines, and run gave {status}, {out!r} and {err!r}",
)
