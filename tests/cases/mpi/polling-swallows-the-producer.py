#!/usr/bin/env python3
# Expected to fail.
"""A fast producer sends to a slow consumer, whose memory is capped at 200 MiB. "A send waits for a slow receiver", and it does,
until the consumer also calls MPI_Iprobe or MPI_Test once for each block. Each poll then copies all that has been sent
into the consumer's heap, so nothing holds the producer back, and the job dies for want of memory.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("polling.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    def run(poll):
        status, out, err = cluster.call("run", "--memory", "200MiB", "--recovery", "job", "-n", 2, program, "--", poll, limit=90)
        print(f"{poll}: status {status}\n{out}{err}")
        return status == 0

    if not run("none"):
        cannot_tell("it fails without polling too")
    failed = [poll for poll in ("iprobe", "test") if not run(poll)]
    verdict(not failed, f"the job fails when its consumer polls by {' or '.join(failed)}" if failed else "the producer was held back")
