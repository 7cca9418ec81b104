"""What these cases share. Import it first, since for root it starts the case again with mounts of its own."""
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

if os.geteuid() == 0 and not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"})

from rig import BIN, SCRATCH, skip, until

CONTROL = bool(os.environ.get("CONTROL"))
SHARED = SCRATCH / "shared"
SHARED.mkdir()


def need_root():
    if os.geteuid():
        skip("it needs root")


@contextmanager
def allowing(cluster, *stores):
    with cluster:
        cluster.call("tenant", "set", "default", "--stores", ",".join(stores or [SHARED.as_uri()]))
        yield cluster


def about(cluster, job):
    return next((it for it in cluster.listing("jobs") if it["id"] == job), {})


def contents(folder):
    return {path.name: path.read_text().strip() for path in sorted(folder.glob("*")) if path.is_file()}


def seeing(folder, at=SHARED):
    """A wrapper for a node that has `folder` at the path `at`."""
    folder.mkdir(exist_ok=True)
    return ["unshare", "-m", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"', folder, at]


def give_uids(cluster, uids, umask):
    """Runs the nodes under these uids, in one group, and makes a folder `out` in which all may write."""
    need_root()
    (SHARED / "out").mkdir()
    for folder in SCRATCH, cluster.folder, cluster.keys, SHARED, SHARED / "out":
        folder.chmod(0o777 if folder.name == "out" else 0o755)
    binary = shutil.copy(BIN, SCRATCH)
    for node, uid in zip(cluster.nodes, uids):
        (cluster.folder / node).mkdir()
        subprocess.run(["chown", "-R", str(uid), cluster.folder / node, cluster.keys / node], check=True)
        cluster.wrappers[node] = ["setpriv", f"--reuid={uid}", "--regid=61000", "--clear-groups", "sh", "-c", f'umask {umask}; exec "$@"', "sh"]
        cluster.commands[node][0] = binary


def on_machine(cluster, node, *words):
    subprocess.run(["nsenter", "-m", "-t", str(cluster.running[node].pid), *words], check=True)


@contextmanager
def mounted(backing, view, **habits):
    """Shows `backing` at `view` through one-mount.c."""
    need_root()
    program = SCRATCH / "one-mount"
    build = ["gcc", "-D_FILE_OFFSET_BITS=64", Path(__file__).with_name("one-mount.c"), "-lfuse3", "-o", program]
    if not program.exists() and subprocess.run(build, check=False).returncode:
        skip("it needs libfuse3's headers")
    backing.mkdir(exist_ok=True)
    view.mkdir(exist_ok=True)
    env = os.environ | {"BACKING": str(backing)} | {name.upper(): "1" for name, holds in habits.items() if holds}
    server = subprocess.Popen([program, "-f", "-oattr_timeout=0,entry_timeout=0", view], env=env)
    try:
        if not until(view.is_mount, 10):
            skip("FUSE does not work here")
        yield view
    finally:
        server.kill()
        server.wait()
        subprocess.run(["umount", "-l", view], check=False)
