#!/usr/bin/env python3
"""A job reads an input and writes a file. Its nodes restart while the input is missing, so the replay cannot go on and the job must fail.
No timer may give the file up: once the input is back, 30 s later, it must be delivered. With `cancel` twice, a second job ends without it."""
import time
from pathlib import Path

from held_disks import start
from rig import SCRATCH, Cluster, build, until, verdict

READ = '#include <fcntl.h>\n#include <unistd.h>\n__attribute__((constructor)) static void first(void) { char byte; if (read(open("input", O_RDONLY), &byte, 1) != 1) _exit(9); }\n'
(SCRATCH / "reader.c").write_text(Path(__file__).with_name("large-result.c").read_text() + READ)
store = SCRATCH / "store"
(store / "data").mkdir(parents=True)
(store / "data/input").write_text("bases")
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--stores", store.as_uri())
    program = build(SCRATCH / "reader.c")
    job, hurried = (start(cluster, program, "never", "--input", (store / "data/input").as_uri())[0] for _ in range(2))
    cluster.kill(*cluster.nodes)
    (store / "data").rename(store / "away")
    cluster.start(*cluster.nodes)
    said = until(lambda: cluster.call("jobs")[1].count("has been changed or removed") >= 2, 60)
    time.sleep(30)
    cluster.call("cancel", hurried, limit=3)
    cluster.call("cancel", hurried, limit=30)
    given_up = cluster.call("wait", hurried, limit=30)[0]
    (store / "away").rename(store / "data")
    ended, (status, _, err) = cluster.call("wait", job, limit=90)[0], cluster.call("fetch", job)
size = sum(path.stat().st_size for path in SCRATCH.glob("result*"))
verdict((said, given_up, ended, status, size) == (True, 125, 125, 0, 64 << 20),
        f"`jobs` said why: {said}. The hurried job had status {given_up}, the other {ended}, and fetch {status}, with {size} bytes. {err.strip()}")
