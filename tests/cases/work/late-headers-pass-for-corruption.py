#!/usr/bin/env python3
"""A program runs even if its table of segments lies past its first 256 KiB, as it does on Linux.

LLVM's optimiser BOLT puts the table there, since it adds a segment. This moves the table of a dynamically linked program in the same way.
CONTROL=1 moves it less far."""
import os
import struct
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, cannot_tell, verdict

PROGRAM, PLACE = SCRATCH / "optimised", 128 << 10 if os.environ.get("CONTROL") else 512 << 10
ENTRY, LOAD, TABLE, READABLE = struct.Struct("<IIQQQQQQ"), 1, 6, 4

subprocess.run(["gcc", "-O2", "-pie", "-fPIE", Path(__file__).with_name("laid-out-otherwise.c"), "-o", PROGRAM], check=True)
file = bytearray(PROGRAM.read_bytes().ljust(PLACE, b"\0"))
(start,), (count,) = struct.unpack_from("<Q", file, 32), struct.unpack_from("<H", file, 56)
where = (READABLE, PLACE, PLACE, PLACE, *[(count + 1) * ENTRY.size] * 2)
entries = [(TABLE, *where, 8) if it[0] == TABLE else it for it in ENTRY.iter_unpack(file[start:start + count * ENTRY.size])]
struct.pack_into("<Q", file, 32, PLACE)
struct.pack_into("<H", file, 56, count + 1)
PROGRAM.write_bytes(file + b"".join(ENTRY.pack(*it) for it in [*entries, (LOAD, *where, 4096)]))
if subprocess.run([PROGRAM], capture_output=True, check=False).stdout != b"7\n":
    cannot_tell("it fails natively too")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", PROGRAM)
verdict((status, out) == (0, "7\n"), f"status {status}, the output {out!r}, and {err[-200:]!r}")
