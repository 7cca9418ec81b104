"""A cluster whose nodes each have SERVER at SHARED, through an nfs-client.c of their own. The user works in SERVER, as on another machine."""
from connector_rig import allowing, need_root, seeing

# isort: split
import os
import resource
import subprocess
from contextlib import contextmanager
from pathlib import Path

from rig import SCRATCH, Cluster, skip, until

(SERVER := SCRATCH / "server").mkdir()


@contextmanager
def nfs_cluster(**options):
    need_root()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    program, cluster, clients = SCRATCH / "nfs-client", Cluster(**options), {}
    if subprocess.run(["gcc", "-D_FILE_OFFSET_BITS=64", Path(__file__).with_name("nfs-client.c"), "-lfuse3", "-o", program], check=False).returncode:
        skip("it needs libfuse3's headers")
    try:
        for node in cluster.nodes:
            cluster.wrappers[node] = seeing(view := SCRATCH / f"view-{node}")
            clients[view] = subprocess.Popen([program, view], env=os.environ | {"BACKING": str(SERVER)})
            until(view.is_mount, 10) or skip("FUSE does not work here")
        with allowing(cluster):
            yield cluster
    finally:
        for view, client in clients.items():
            client.kill()
            client.wait()
            subprocess.run(["umount", "-l", view], check=False)
