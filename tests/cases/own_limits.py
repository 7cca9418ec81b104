"""Limits that keep a greedy case from hurting the steps beside it. They need root."""
import atexit
import ctypes
import subprocess

from rig import SCRATCH, skip

CLONE_NEWNS = 0x20000


def keep_in_memory(gib):
    """Makes SCRATCH a tmpfs of that size, which only this case sees. Call it before anything is put there, and before any thread starts."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        skip("a disk in memory needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={gib}g,mode=700", "scratch", SCRATCH], check=True)
    atexit.register(subprocess.run, ["umount", "-l", SCRATCH])


def limit_process_ids(cluster, name, most):
    """Runs one member as a user of its own, who may have so many processes and threads. Returns the words that run a command as that user."""
    user = 30000 + cluster.port
    SCRATCH.chmod(0o755)
    subprocess.run(["chown", "-R", str(user), cluster.folder], check=True)
    as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    cluster.wrappers[name] = ["prlimit", f"--nproc={most}", *as_user]
    return as_user
