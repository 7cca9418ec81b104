#!/usr/bin/env python3
"""A rank has written a file from its mail, and told another. Its node dies, and at once the job is cancelled, or the other rank fails.
The whole file must be fetched. A second cancel waits for no replay, and then `fetch` must say that the file is not whole."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("files-made-from-mail.c"))
whole = "".join(f"{number}\n" for number in range(99))


def end_after_a_crash(cluster, recovery, how):
    job = cluster.detach("-n", 2, "--recovery", recovery, "--checkpoint-every", "never", program)
    until(lambda: "waiting" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    other = next(thread["node"] for thread in cluster.listing("threads", job) if thread["rank"] == 1)
    victim, spare = [node for node in cluster.nodes if node != other][:2]
    cluster.call("move", job, "--rank", 0, "--to", victim)
    cluster.kill(victim)
    if how == "failure":
        cluster.call("move", job, "--rank", 1, "--to", spare)
    if how == "two cancels":
        cluster.call("cancel", job, limit=1)
    if how != "failure":
        cluster.call("cancel", job)
    ended = cluster.call("wait", job)[0]
    folder = SCRATCH / job
    fetched, _, err = cluster.call("fetch", job, "--output-dir", folder)
    is_whole = (folder / "result").exists() and (folder / "result").read_text() == whole
    is_right = (fetched, is_whole) == (0, True) or (how == "two cancels" and fetched == 125 and "missing or cut short" in err)
    if ended != (3 if how == "failure" else 130) or not is_right:
        verdict(False, f"after {how}, with recovery by {recovery}: status {ended}, fetch had {fetched}, and the file is whole: {is_whole}. {err.strip()}")


for recovery, how in ("thread", "cancel"), ("job", "cancel"), ("thread", "failure"), ("thread", "two cancels"):
    with Cluster(nodes=4) as cluster:
        end_after_a_crash(cluster, recovery, how)
verdict(True, "the file was whole, or fetch said that it was not")
