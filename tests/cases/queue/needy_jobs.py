"""Submits jobs that run needs.c."""
from pathlib import Path

from rig import build

NEEDS = build(Path(__file__).with_name("needs.c"), "-pthread")


def submit(cluster, flags, steps):
    return cluster.detach(*flags.split(), NEEDS, "--", *steps.split())
