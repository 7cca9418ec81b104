"""Runs parts of corners.c natively and as jobs."""
from pathlib import Path

from as_job import natively
from rig import Cluster, build, verdict


def compare(*corners):
    program, differences = build(Path(__file__).with_name("corners.c")), {}
    with Cluster(nodes=2, cpus=1) as cluster:
        for corner in corners:
            wanted, found = natively([program, corner]), cluster.call("run", program, "--", corner)
            if found != wanted:
                lines = [pair for pair in zip(found[1].splitlines(), wanted[1].splitlines()) if len(set(pair)) > 1]
                differences[corner] = (found[0], lines[:1], found[2][:60])
    verdict(not differences, f"these differ, with the job's line first: {differences}")
