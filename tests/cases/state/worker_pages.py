"""What the kernel says of the pages that a cluster's workers have. Importing it skips the case if they can have no huge ones."""
import os
import re
from pathlib import Path

from rig import skip

SETTING = Path("/sys/kernel/mm/transparent_hugepage/enabled")
if not SETTING.exists() or "[never]" in SETTING.read_text() or [int(it) for it in re.findall(r"\d+", os.uname().release)[:2]] < [6, 7]:
    skip("huge pages take Linux 6.7, with transparent_hugepage/enabled at `madvise` or `always`")


def workers(cluster):
    return [pid for node in cluster.nodes for pid in cluster.family(node)[1:]]


def mib(cluster, field):
    """The most that any worker has of a field of smaps."""
    most = 0
    for pid in workers(cluster):
        try:
            most = max(most, int(Path(f"/proc/{pid}/smaps_rollup").read_text().split(f"\n{field}:")[1].split()[0]) >> 10)
        except (OSError, IndexError):
            pass
    return most
