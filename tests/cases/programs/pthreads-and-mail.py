#!/usr/bin/env python3
"""Turns end after many calls, in programs whose OS threads receive mail. Two that share a port must each get whole messages, in C and in Rust.
One that waits or polls must not hold up another that has yet to send. A timeout must pass beside a worker, and a replay must take the same turns."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_suffix(".c"))
crate = SCRATCH / "share"
(crate / "src").mkdir(parents=True)
shutil.copy(Path(__file__).with_suffix(".rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "share"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
in_rust = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=3, cpus=1) as cluster:
    for words in [in_rust], *([program, "--", how] for how in ["share", "wait", "poll", "timeout", "timer"]):
        status, _, err = cluster.call("run", "-n", 2, *words)
        if status != 0:
            verdict(False, f"{words[-1]} gave the status {status}. {err.strip()[:300]}")

    job = cluster.detach("-n", 2, "--recovery", "thread", "--checkpoint-every", "never", program, "--", "report")
    until(lambda: cluster.call("logs", job)[1].count("\n") >= 30, 60) or verdict(False, "the receiver does not report")
    owners = [thread["node"] for thread in cluster.listing("threads", job) if thread["rank"] == 1]
    cluster.kill(*owners)
    cluster.start(*owners)
    status, _, err = cluster.call("wait", job, limit=120)
    reports = [int(line.split()[0]) for line in cluster.call("logs", job)[1].splitlines()]
    verdict((status, reports) == (0, list(range(300))), f"after a crash the status is {status}, with {len(reports)} of 300 lines. {err.strip()}")
