#!/usr/bin/env python3
# Needs root.
"""A worker is killed while its thread's pages follow it to another node, as an out-of-memory killer kills: SIGKILL, and then `process_mrelease`,
which frees the memory before the process has exited. A tracer holds it at that point. The freed pages must not be sent as zeros (P2).
With CONTROL=1 the kill comes without `process_mrelease`."""
import ctypes
import os
import signal
import subprocess
import threading
import time

from rig import SCRATCH, Cluster, build, cannot_tell, missed, skip, until, verdict

PROCESS_MRELEASE, CLONE_NEWNET, PTRACE_SEIZE, PTRACE_DETACH, TRACE_EXIT = 448, 0x40000000, 0x4206, 17, 0x40
libc, word = ctypes.CDLL(None), ctypes.c_long

(SCRATCH / "sums.c").write_text(r"""
#include <unistd.h>
#include <tidewater.h>

enum { PAGES = 4096 };
long *heap;

int main(void) {
    heap = malloc(PAGES << 12);
    for (long page = 0; page < PAGES; page++) heap[page << 9] = 1;
    for (;;) {
        long sum = 0;
        for (long page = 0; page < PAGES; page++) sum += heap[page << 9];
        if (sum != PAGES) return printf("the sum is %ld, and not %d\n", sum, PAGES), 0;
        puts("right"), fflush(stdout);
        usleep(200000);
    }
}
""")


def output():
    return cluster.call("logs", job)[1]


libc.unshare(CLONE_NEWNET) == 0 or skip("a slow link needs root")
subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
cluster = Cluster(nodes=2, cpus=1)
cluster.workers_may_crash = True
cluster.commands["head0"] += ["--lease", "30s"]
for name in cluster.nodes:
    cluster.commands[name] += ["--move-method", "post"]
with cluster:
    job = cluster.detach("--checkpoint-every", "never", build(SCRATCH / "sums.c"))
    until(lambda: "right" in output(), 60) or cannot_tell("the job did not start")
    source = cluster.listing("threads", job)[0]["node"]
    target = next(name for name in cluster.nodes if name != source)
    worker = cluster.family(source)[-1]
    handle = os.pidfd_open(worker)
    subprocess.run("tc qdisc add dev lo root tbf rate 12mbit burst 100k latency 50ms", shell=True, check=True)
    threading.Thread(target=cluster.call, args=("move", job, "--to", target), daemon=True).start()
    until(lambda: any(it["node"] == target for it in cluster.listing("threads", job)), 90) or missed("the thread did not move")
    # A worker that has sent all its pages by now may have gone, which does no harm.
    is_held = libc.ptrace(PTRACE_SEIZE, worker, word(0), word(TRACE_EXIT)) == 0
    if is_held:
        signal.pidfd_send_signal(handle, signal.SIGKILL)
        os.waitpid(worker, 0)
        os.environ.get("CONTROL") or libc.syscall(PROCESS_MRELEASE, handle, 0)
    subprocess.run("tc qdisc del dev lo root", shell=True, check=True)
    time.sleep(1.5)  # The rest of the pages would go meanwhile.
    libc.ptrace(PTRACE_DETACH, worker, word(0), word(0))
    before = output().count("right")

    def has_gone_on():
        return output().count("right") > before + 5

    until(lambda: has_gone_on() or any(it["ended_at"] for it in cluster.listing("jobs")), 120)
    verdict(has_gone_on() and "sum" not in output(), f"the worker was {'killed' if is_held else 'gone'}, and the job is "
                                                     f"{cluster.listing('jobs')[0]['state']}, and last printed {output().splitlines()[-1]!r}")
