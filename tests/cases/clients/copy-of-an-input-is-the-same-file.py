#!/usr/bin/env python3
"""`cp data/in .` makes a file of the job's own, and leaves the input as it was."""
from client_rig import PROJECT, text_of, write
from rig import Cluster, verdict

write({"work/data/in": "1\n", "above": "2\n", "far/absolute": "3\n", "work/data/set/x": "4\n", "work/data/tool": "#!/bin/sh\necho ran\n"})
inputs = ["data/in", "../above", f"{PROJECT}/far/absolute", "data/set", "data/tool"]
copies = ["in", "above", "absolute", "set/x"]
script = f"data/tool; cp -r {' '.join(inputs)} .; for f in {' '.join(copies)}; do echo more >> $f; done; ./tool; cat data/in"
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--with=cp", "--with=cat", *(f"--input={it}" for it in inputs), "bash", "--", "-ec", script, cwd=PROJECT / "work")
got = [text_of(PROJECT / "work" / it) for it in copies]
verdict((status, out, got) == (0, "ran\nran\n1\n", [f"{it}\nmore\n" for it in "1234"]), f"the job gave {status}, {out!r} and {err!r}, and left {got}")
