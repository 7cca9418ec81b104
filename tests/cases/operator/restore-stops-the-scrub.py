#!/usr/bin/env python3
"""After a backup, 300 tasks each leave a large file. The backup is restored by the steps in OPERATIONS. Later one copy of a file from the backup rots.

"A lost or rotten copy is made again". So the scrub must get past the volumes that the restored catalog does not know.
"""
import time

from backups import back_up, restore
from operator_rig import finished_job
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

(SCRATCH / "sparse.c").write_text('#include <fcntl.h>\n#include <unistd.h>\nint main(void) { return pwrite(creat("f", 0644), "x", 1, 100 << 20) != 1; }')
with Cluster(nodes=2, cpus=1) as cluster:
    job = finished_job(cluster, 64)
    volume = next((cluster.folder / "node0/volumes").iterdir())
    back_up(cluster)
    array = cluster.detach("--array=1-300", build(SCRATCH / "sparse.c"))
    cluster.call("wait", array, limit=200)[0] == 0 or cannot_tell("the array did not succeed")
    restore(cluster, {})
    cluster.call("health", "--wait")[0] == 0 or cannot_tell("health was not content after the restore")
    time.sleep(5)
    with open(volume, "r+b") as file:
        file.seek(50 << 20)
        file.write(b"\xff")

    def is_mended():
        with open(volume, "rb") as file:
            file.seek(50 << 20)
            return file.read(1) != b"\xff"

    mended = until(is_mended, 200)  # Longer than two of the longest pauses between scrubs.
    verdict(mended, f"beside {len(list(volume.parent.iterdir()))} volumes, the rot is {'' if mended else 'not '}mended, and health has status {cluster.call('health')[0]}")
