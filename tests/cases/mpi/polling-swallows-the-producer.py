#!/usr/bin/env python3
"""A fast producer sends to a slow consumer, whose memory is capped at 200 MiB. The producer must be held back, even if the consumer
also calls MPI_Iprobe or MPI_Test once for each block, and even if each block comes in short messages.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("polling.c"))
with Cluster(nodes=2, cpus=1) as cluster:
    forms = [("none", 1), ("iprobe", 1), ("test", 1), ("iprobe", 32), ("test", 512)]
    jobs = {form: cluster.detach("--memory", "200MiB", "--recovery", "job", "-n", 2, program, "--", *form) for form in forms}
    deadline = time.time() + 90
    failed = [form for form, job in jobs.items() if cluster.call("wait", job, limit=max(2, deadline - time.time()))[0] != 0]
    verdict(not failed, f"the job fails with these polls and messages to a block: {failed}" if failed else "the producer was held back")
