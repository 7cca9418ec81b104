#!/usr/bin/env python3
"""A URL gives up a base name that a local input needs. If its key needs that too, the job is refused."""
from stores_rig import SCRATCH, SHARED, Cluster, S3Server, allowing, demand, verdict

server, work = S3Server(), SCRATCH / "work"
for path, text in {work / "table": "new", work / "ref/g.fai": "index", SHARED / "table": "old", SHARED / "ref/g.fa": "genome"}.items():
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text + "\n")
for key in "table", "last/table":
    server.put(key, b"object\n")
with allowing(Cluster(nodes=2, cpus=1), server.endpoint) as cluster:
    for local, url, other, wanted in [("table", f"{SHARED.as_uri()}/table", SHARED / "table", "new\nold\n"),
                                      ("ref/g.fai", f"{SHARED.as_uri()}/ref/", SHARED / "ref/g.fa", "index\ngenome\n"),
                                      ("table", "s3://bucket/last/table", "last/table", "new\nobject\n"),
                                      ("table", "s3://bucket/table", "table", None)]:
        status, out, err = cluster.call("run", "--input", local, "--input", url, "cat", "--", local, other, cwd=work)
        demand((status, out) == (0, wanted) if wanted else status == 125 and "would both be" in err, f"{local} beside {url} gave {status, out, err}")
verdict(True, "each named input was read")
