#!/usr/bin/env python3
"""A thread maps a library at addresses that are being read from outside, as its node reads them in a pre-copy. If a read came before
the mapping was registered, the kernel would put zeros into the worker's cache in place of the library's bytes."""
import contextlib
import os
import threading

from stock_rig import Cluster, gcc, native, until, verdict


def keep_reading(pid: int, address: int) -> None:
    memory = os.open(f"/proc/{pid}/mem", os.O_RDONLY)
    while True:
        with contextlib.suppress(OSError):
            os.pread(memory, 1, address)
            has_read.set()


program, library = gcc("reuses-addresses.c", "program"), gcc("plugin.c", "lib/large.so", "-shared")
library.write_bytes(library.read_bytes() + b"\1" * (4 << 20))
has_read = threading.Event()
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--image", "lib", program, "--", library)
    address = int(until(lambda: cluster.call("logs", job)[2], 60))
    worker = cluster.family(cluster.listing("threads", job)[0]["node"])[1]
    threading.Thread(target=keep_reading, args=(worker, address), daemon=True).start()
    cluster.call("wait", job, limit=400)
    got, wanted = cluster.call("logs", job)[1], native(program, library)
assert has_read.is_set(), "the worker's memory could not be read"
verdict(got == wanted, f"the library's bytes come to {got.strip()}, and natively to {wanted.strip()}")
