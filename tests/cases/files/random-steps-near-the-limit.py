#!/usr/bin/env python3
"""Three ranks write, truncate, link, rename, map and print at random near their tenant's limit, while it uploads, and a node crashes.
Every byte that was accepted must be fetched, and the limit must hold. The arguments are the seeds. An even one cancels its job."""
import errno
import random
import sys
from pathlib import Path

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

LIMIT, RANKS, STEPS = 24 << 20, 3, 150
PROGRAM = build(Path(__file__).with_name("random-steps.c"))


def apply(files, step, done):
    kind, name, other, at, _, value = *step[:3], *map(int, step[3:])
    file = files.setdefault(name, bytearray())
    if kind in "wmt":
        file.extend(bytes(max(0, at - len(file))))
    if kind in "wm":
        file[at : at + done] = bytes([value]) * done
    elif kind == "t":
        del file[at:]
    elif kind == "l":
        files[other] = file
    elif kind == "r" and files.get(other) is not file:
        files[other] = files.pop(name)
    elif kind == "u":
        del files[name]


def expect(log):
    """The results that the log tells of, the names that a step was changing when its rank stopped, and how many steps were refused."""
    files, begun, refused = {}, {}, 0
    for rank, *step in map(str.split, log.splitlines()):
        if step[0] != "=":
            begun[rank] = step
        elif (done := int(step[1])) >= 0:
            apply(files, begun.pop(rank), done)
        else:
            refused += done == -errno.EDQUOT
            del begun[rank]
    named = {name for step in begun.values() for name in step[1:3]}
    unsure = named | {name for name, file in files.items() if any(files.get(it) is file for it in named)}
    return {name: file for name, file in files.items() if "/" not in name}, unsure, refused


def play(cluster, seed):
    chance, tenant, config = random.Random(seed), f"lab{seed}", SCRATCH / f"{seed}.toml"
    cluster.call("tenant", "add", tenant, "--max-storage", f"{LIMIT >> 20}MiB")
    config.write_text(cluster.call("tenant", "token", tenant, "--config")[1])
    job = cluster.detach("-n", RANKS, "--memory=128MiB", "--recovery=thread", PROGRAM, "--", seed, STEPS, config=config)

    def reach(part):
        lines = 2 * RANKS * STEPS * part
        until(lambda: cluster.call("logs", job)[1].count("\n") >= lines or cluster.listing("jobs", job)[0]["ended_at"], 240)

    for part in 0.1, 0.2, 0.3, 0.4, 0.5:
        reach(part)
        (SCRATCH / "upload").write_bytes(chance.randbytes(chance.randrange(3 << 20)))
        cluster.call("run", "--input", "upload", PROGRAM, "--", 0, 0, config=config, limit=120)
        nodes = [it["node"] for it in cluster.listing("threads", job) if it["node"]]
        if part == 0.3 and nodes:
            cluster.kill(node := chance.choice(nodes))
            cluster.start(node)
    if seed % 2 == 0:
        reach(0.7)
        cluster.call("cancel", job, limit=240)
    status, _, err = cluster.call("wait", job, limit=240)
    fetched = cluster.call("fetch", job, "--output-dir", SCRATCH / tenant, limit=120)[0]
    files, unsure, refused = expect(cluster.call("logs", job)[1])
    found = {it.name: it.read_bytes() for it in SCRATCH.glob(f"{tenant}/*")}
    wrong = sorted(name for name in {*files, *found} - unsure if files.get(name) != found.get(name))
    stored = next(it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == tenant)
    print(f"seed {seed}: status {status}, {refused} steps were refused, {len(found)} files came, and {stored / LIMIT:.0%} of the limit is stored")
    if wrong or fetched != 0 or stored > LIMIT or status not in (0, 130 * (seed % 2 == 0)):
        verdict(False, f"seed {seed}: status {status}, fetch {fetched}, {stored} bytes are stored, and these differ: {wrong}. {err[-300:]!r}")
    return refused


with Cluster(nodes=3, cpus=1) as cluster:
    refused = sum(play(cluster, int(seed)) for seed in sys.argv[1:] or [1, 2, 3, 22, 24])
refused or cannot_tell("the limit was never reached")
verdict(True, f"all that was accepted was fetched, and {refused} steps were refused")
