#!/usr/bin/env python3
"""Every call that opens, examines or removes a file in a node's folder hangs. The node is then given a job whose program it has,
with an input in a store. It must keep its lease, since its running threads need no disk."""
import subprocess

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

(SCRATCH / "hang.c").write_text("""
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static const char *hang(const char *path) {
    while (path && strstr(path, getenv("FOLDER")) && !access(getenv("HANG"), F_OK)) usleep(100000);
    return path;
}
int open(const char *path, int flags, int mode) { return syscall(SYS_open, hang(path), flags, mode); }
int open64(const char *path, int flags, int mode) { return open(path, flags, mode); }
int statx(int at, const char *path, int flags, unsigned mask, void *into) { return syscall(SYS_statx, at, hang(path), flags, mask, into); }
int unlink(const char *path) { return syscall(SYS_unlink, hang(path)); }
""")
(SCRATCH / "empty.c").write_text("int main(void) { return 0; }")
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", SCRATCH / "hang.c", "-o", SCRATCH / "hang.so"], check=True)
store = SCRATCH / "store"
store.mkdir()
(store / "input").write_text("input")
words = ["-n", 6, "--input", (store / "input").as_uri(), build(SCRATCH / "empty.c")]
cluster = Cluster(nodes=3)
cluster.env["node0"] = {"LD_PRELOAD": str(SCRATCH / "hang.so"), "FOLDER": str(cluster.folder / "node0"), "HANG": str(SCRATCH / "hung")}
with cluster:
    cluster.call("tenant", "set", "default", "--stores", store.as_uri())
    cluster.call("run", *words)[0] == 0 or cannot_tell("the first job failed")
    (SCRATCH / "hung").touch()
    cluster.detach(*words)
    went_down = until(lambda: any((it["name"], it["state"]) == ("node0", "down") for it in cluster.listing("nodes")), 25)
verdict(not went_down, "the node lost its lease" if went_down else "the node stayed up")
