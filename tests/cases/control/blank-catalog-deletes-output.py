#!/usr/bin/env python3
"""The only controller's catalog file is found empty, beside the intact output of a finished job. The controller must refuse to lead, and say why,
so that the output is still there when the catalog is put back. (Its clocks run 400 times as fast, so that it would soon collect garbage.)"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

here = Path(__file__).resolve().parent
program = build(here / "jobs.c")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", here / "clocks.c", "-o", SCRATCH / "clocks.so"], check=True)
with Cluster(nodes=2) as cluster:
    job = cluster.detach(program, "--", "file", 1)
    if cluster.call("wait", job)[0] != 0:
        cannot_tell("the job did not succeed")
    cluster.kill(*list(cluster.running))
    catalog = cluster.folder / "head0/catalog"
    sound = catalog.read_bytes()
    if "--control" not in sys.argv:
        catalog.write_bytes(b"")
    cluster.env["head0"] = {"LD_PRELOAD": str(SCRATCH / "clocks.so"), "SPEED": "400"}
    cluster.start("head0")
    until(lambda: cluster.running["head0"].poll() is not None or not any((cluster.folder / "head0/output").iterdir()), 25)
    cluster.kill("head0")
    catalog.write_bytes(sound)
    cluster.env.clear()
    cluster.start("head0")
    status, _, err = cluster.call("fetch", "--output-dir", SCRATCH / "out", job)
    verdict(status == 0 and "the catalog is blank" in cluster.log("head0"), f"with the sound catalog back, fetch had status {status} {err.strip()}")
