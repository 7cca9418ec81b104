#!/usr/bin/env python3
"""Threads make short-lived channels, one at a time, under a quota of 64 MiB. As with std's channels, those that were read to their end must
not pile up, values left in a dropped Receiver must be freed, and a Sender left in one, or in a result that nobody joins, must be dropped.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "channels"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("channels.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "channels"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=2, cpus=1) as cluster:
    jobs, wrong = {}, []
    for use in ("drained", "unread", "reply", "late-reply", "detached", "answered"):
        cluster.call("tenant", "add", use, "--max-memory", "64MiB")
        jobs[use] = cluster.detach("--tenant", use, program, "--", use)
    deadline = time.time() + 90
    for use, job in jobs.items():
        status, _, err = cluster.call("wait", job, limit=max(2, deadline - time.time()))
        print(f"{use}: status {status}", err, *cluster.call("logs", job)[1:])
        if status != 0:
            wrong.append(f"`{use}` {'has not ended' if status is None else 'failed'}")
    verdict(not wrong, ", ".join(wrong) or "dropped channels are freed")
