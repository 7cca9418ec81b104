#!/usr/bin/env python3
"""Ten ranks of Debian's Python share four nodes, though all want the same addresses. Each gives a native run's output through moves, kills and suspensions."""
from stock_rig import (
    SCRATCH,
    SEED,
    debians_python,
    disturb_ranks,
    mixed_cluster,
    native,
    verdict,
)

RANKS = 10
python = debians_python()
(SCRATCH / "script.py").write_text("""
import hashlib, os, sys, time
import numpy
rank, digest = int(os.environ["TIDEWATER_RANK"]), hashlib.sha256()
chance = numpy.random.default_rng(rank)
for turn in range(100):
    matrix = chance.integers(0, 9, (60, 60)).astype(float)
    digest.update(str(sorted((matrix @ matrix).flat)).encode())
    print(rank, turn, digest.hexdigest(), flush=True)
    time.sleep(float(sys.argv[1]))
""")
wanted = [line for rank in range(RANKS) for line in native("env", f"TIDEWATER_RANK={rank}", python, "script.py", 0).splitlines()]
with mixed_cluster(cpus=0.5) as cluster:
    job = cluster.detach("-n", RANKS, "--checkpoint-every", "2s", python, "--", "script.py", 0.4)
    disturb_ranks(cluster, job)
    _, out, err = cluster.call("logs", job)
got = sorted(out.splitlines(), key=lambda line: int(line.split()[0]))
verdict(got == wanted and not err, f"with SEED={SEED}, {len(set(got) & set(wanted))} of {len(wanted)} lines were right, among {len(got)} {err[-600:]}")
