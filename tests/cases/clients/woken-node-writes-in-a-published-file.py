#!/usr/bin/env python3
"""A node is paused while it writes a part in a shared folder. The others finish the publishing, and the job succeeds. Its user then
replaces that file's contents, as `cp` or `>` does, and the node wakes.

An ended job should write nothing more (D5, F1). But the node still has the file open, and writes its old part into the user's
new contents. CONTROL=1 wakes the node before the user writes.
"""
# Expected to fail.
import signal
import time

from paused_writer import BYTES, pause_a_writer
from rig import Cluster, verdict
from store_rig import CONTROL, allowing

with allowing(Cluster(cpus=1)) as cluster:
    node, _, path = pause_a_writer(cluster)
    if CONTROL:
        cluster.signal(signal.SIGCONT, node)
        time.sleep(5)
    path.write_bytes(b"n" * BYTES)
    cluster.signal(signal.SIGCONT, node)
    time.sleep(5)
old_bytes = BYTES - path.read_bytes().count(b"n")
verdict(old_bytes == 0, f"{old_bytes} bytes of the user's new file were overwritten by the job that had ended")
