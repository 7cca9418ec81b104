#!/usr/bin/env python3
"""Two nodes of one machine share memory for a job's mail. One is paused with its worker, and the other's worker ends, which closes their link.
The memory must not be taken from under the paused worker, which would be killed as it resumes. It must be freed afterwards."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("volley.c"))
cluster = Cluster(nodes=3)
command = cluster.commands["node1"]
command[command.index("--machine") + 1] = "node0"
cluster.commands["head0"] += ["--lease", "60s"]
with cluster:
    job = cluster.detach("-n", 2, "--recovery", "thread", program)
    until(lambda: [it["state"] for it in cluster.listing("threads", job)] == ["running"] * 2, 30) or cannot_tell("the job did not start")

    def open_shared_memory():
        for path in Path(f"/proc/{cluster.running['node1'].pid}/fd").iterdir():
            try:
                if "tidewater-link" in os.readlink(path):
                    return open(path, "rb")
            except OSError:
                pass

    def pause_while_linked():
        for rank in 0, 1:
            cluster.call("move", job, "--to", f"node{rank}", "--thread", rank)
        if not (memory := until(open_shared_memory, 5)):
            return None
        time.sleep(0.5)
        cluster.signal(signal.SIGSTOP, "node1")
        inode = f" {os.fstat(memory.fileno()).st_ino} "
        if any(inode in Path(f"/proc/{pid}/maps").read_text() for pid in cluster.family("node1")):
            return memory
        cluster.signal(signal.SIGCONT, "node1")

    memory = until(pause_while_linked, 60) or cannot_tell("the nodes share no memory")
    for worker in cluster.family("node0")[1:]:
        os.kill(worker, signal.SIGKILL)

    def is_freed():
        return os.fstat(memory.fileno()).st_size == 0

    was_taken = until(is_freed, 8)
    cluster.signal(signal.SIGCONT, "node1")
    if was_taken:
        verdict(False, "the memory was taken while a worker that had it was paused")
    verdict(until(is_freed, 60), f"the memory was kept during the pause, and {'is' if is_freed() else 'is not'} freed now")
