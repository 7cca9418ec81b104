#!/usr/bin/env python3
"""A job makes symbolic links with long targets until it is refused. Its tenant must stay within its limit."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "links.c").write_text("""#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(void) {
    static char target[4001], name[16];
    memset(target, 'a', 4000);
    for (int nth = 0; sprintf(name, "%d", nth) && !symlink(target, name); nth++) {}
}""")
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "20MiB")
    job = cluster.detach(build(SCRATCH / "links.c"))
    status = cluster.call("wait", job, limit=120)[0]
    stored = next(it["storage_bytes"] for it in cluster.listing("tenant", "list") if it["name"] == "default")
verdict(status == 0 and stored <= 20 << 20, f"status {status}, and {stored >> 20} MiB of 20 are stored")
