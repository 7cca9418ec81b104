#!/usr/bin/env python3
"""A job with a small quota reads a little of every part of 48 GiB of mapped inputs. Its worker must not be killed for the page tables that this takes.
The inputs are one file under many names, so they take little disk."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

COUNT, EACH_MIB = 96, 512
program = build(Path(__file__).with_name("survey-inputs.c"))
with open(SCRATCH / "0", "wb") as file:
    file.truncate(EACH_MIB << 20)
for nth in range(1, COUNT):
    os.link(SCRATCH / "0", SCRATCH / str(nth))
cluster = Cluster(nodes=1, cpus=1, memory="1GiB")
cluster.commands["node0"].append("--single-machine")
with cluster:
    cluster.call("tenant", "add", "small", "--max-memory", "16MiB")
    config = SCRATCH / "small.toml"
    config.write_text(cluster.call("tenant", "token", "small", "--config")[1])
    inputs = [word for nth in range(COUNT) for word in ("--input", SCRATCH / str(nth))]
    job = cluster.detach(*inputs, program, "--", COUNT, config=config, limit=180)
    status, _, err = cluster.call("wait", job, config=config, limit=60)
    kills = [line for line in cluster.log("node0").splitlines() if "unasked" in line]
    verdict(status == 0 and not kills, f"status {status}, and {len(kills)} workers were killed. {kills[:1]} {err.strip()}")
