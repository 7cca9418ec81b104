"""Builds race.c, and checks what it prints."""
import os
import signal
from pathlib import Path

from rig import build, cannot_tell, until, verdict

RACE = build(Path(__file__).with_name("race.c"), "-pthread")


def count_links(text, what):
    """Fails the case unless the text is one history."""
    chain = 0
    for number, line in enumerate(text.splitlines()):
        said = line.split()
        chain = ((chain ^ int(said[1], 16)) * 0x9E3779B97F4A7C15 + 1) % 2**64 if len(said) == 3 else 0
        if said[::2] != [str(number), f"{chain:x}"]:
            verdict(False, f"line {number} of {what} is {line!r}, which does not follow from the lines before")
    return text.count("\n")


def node_of(cluster, job):
    def running():
        return [it["node"] for it in cluster.listing("threads", job) if it["state"] == "running"]

    return (until(running, 90) or cannot_tell("the rank does not run"))[0]


def await_more_output(cluster, job):
    before = len(cluster.call("logs", job)[1])
    if not until(lambda: len(cluster.call("logs", job)[1]) > before, 120):
        verdict(False, f"no more output is committed: {cluster.listing('jobs', job)}")


def kill_workers(cluster, node):
    for pid in cluster.family(node)[1:]:
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
