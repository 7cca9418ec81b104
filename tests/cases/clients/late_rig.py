"""What the cases of late files share: a home folder of their own, and a `run` that stays attached in the background."""
import os
import subprocess

from client_rig import PROJECT
from rig import BIN, SCRATCH, cannot_tell, until

HOME = SCRATCH / "home"
HOME.mkdir()
os.environ["HOME"] = str(HOME)
os.environ.pop("XDG_CACHE_HOME", None)


def attach(cluster, name, *words):
    """Returns the client's process and the job's id."""
    client = subprocess.Popen([BIN, "run", "--name", name, *map(str, words)], cwd=PROJECT, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)},
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    job = until(lambda: about(cluster, name), 60)
    if not job:
        client.kill()
        cannot_tell(f"the job was not accepted: {client.communicate()}")
    return client, job["id"]


def about(cluster, name):
    return next((job for job in cluster.listing("jobs") if job["name"] == name), {})


def finish(client, limit=90):
    try:
        out, err = client.communicate(timeout=limit)
    except subprocess.TimeoutExpired:
        client.kill()
        out, err = client.communicate()
    return client.returncode, out, err


def hold_jobs(cluster, is_held):
    """Jobs that are run with --queue do not start meanwhile."""
    for node in cluster.nodes:
        cluster.call("drain" if is_held else "undrain", node)
