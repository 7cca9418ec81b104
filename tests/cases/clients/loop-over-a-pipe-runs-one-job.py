#!/usr/bin/env python3
"""A script has `cat samples.txt | while read s; do tidewater run echo -- $s; done`. The program never reads its standard input.

Each sample should get its job, as it does natively, with `--detach`, or with `done < samples.txt` (C2, N6). But the first `run`
swallows the rest of the list without a word. One sample is done, and the script exits with 0.
CONTROL=1 reads the list from the file.
"""
# Expected to fail.
import os

from client_rig import CONTROL, native, write
from rig import BIN, Cluster, verdict

write({"samples.txt": "a\nb\nc\n"})
loop = f"while read s; do '{BIN}' run echo -- $s; done"
with Cluster(nodes=2) as cluster:
    os.environ["TIDEWATER_CONFIG"] = str(cluster.config)
    got = native("bash", "-ec", f"{loop} < samples.txt" if CONTROL else f"cat samples.txt | {loop}")
verdict(got == (0, "a\nb\nc\n"), f"the loop over a, b and c gave {got}")
