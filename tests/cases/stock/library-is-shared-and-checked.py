#!/usr/bin/env python3
"""A thread that has read half of a large library moves, and its new node's disk then damages the other half. The library must be
neither charged nor moved, and no damaged byte may be read, with userfaultfd or without."""
from stock_rig import gcc, mixed_cluster, native, until, verdict

program, library = gcc("reads-in-halves.c", "program"), gcc("plugin.c", "lib/large.so", "-shared")
size = library.write_bytes(library.read_bytes() + b"\1" * (24 << 20))
wanted = native(program, library)
with mixed_cluster(cpus=1) as cluster:
    for node in "node0", "node3":
        job = cluster.detach("--image", "lib", program, "--", library)
        assert until(lambda job=job: cluster.call("logs", job)[1], 60)
        assert cluster.call("move", job, "--to", "node1")[0] == cluster.call("move", job, "--to", node)[0] == 0
        [copy] = [file for file in (cluster.folder / node).rglob("blobs/*") if file.stat().st_size == size]
        with open(copy, "r+b") as file:
            file.seek(size - (1 << 20))
            file.write(b"\2" * 100)
        charged = cluster.listing("threads", job)[0]["memory_bytes"]
        status, out = cluster.call("wait", job, limit=120)[0], cluster.call("logs", job)[1]
        moved = sum(it["counters"]["bytes_moved"] for it in cluster.listing("nodes"))
        said = f"on {node} it gave {status} and {out!r} for {wanted!r}, with {charged} bytes charged and {moved} moved in all"
        if (status, out) != (0, wanted) or not 0 < moved < 8 << 20 or charged > 8 << 20:
            verdict(False, said)
verdict(True, said)
