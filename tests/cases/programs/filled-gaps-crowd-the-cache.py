#!/usr/bin/env python3
"""A program reads the columns of a mapped matrix of 480 rows of 1 MiB, on an idle node of 256 MiB that is denied userfaultfd. It needs 30 MiB of blocks, and
should take about a second. But past 256 places the worker fills the gaps between them, which overflows its cache, so every read is a fault.
The argument `with-userfaultfd` is the control."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "rows.c"
source.write_text(Path(__file__).with_name("columns.c").read_text().replace("ROWS = 1200, ROW_WORDS = 16384, COLUMNS = 2000", "ROWS = 480, ROW_WORDS = 131072, COLUMNS = 8000"))
program, data = build(source), SCRATCH / "data.bin"
data.write_bytes((1).to_bytes(8, "little") * (480 * 131072))
cluster = Cluster(nodes=2, cpus=2, memory="256MiB")
cluster.wrappers = dict.fromkeys(cluster.nodes, [] if sys.argv[1:] == ["with-userfaultfd"] else WITHOUT_USERFAULTFD)
with cluster:
    job, began = cluster.detach("--input", data, program, "--", "down"), time.time()
    status = cluster.call("wait", job, limit=25)[0]
    _, out, err = cluster.call("logs", job)
    verdict((status, out) == (0, "3840000\n"), f"status {status} (None is a hang) after {time.time() - began:.0f} s, with {err.count('.')} of 8000 columns done")
