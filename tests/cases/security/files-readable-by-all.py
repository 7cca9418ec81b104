#!/usr/bin/env python3
"""A tenant runs a job with a secret in its input, its environment and its output, under the usual umask of 022.
SECURITY.md trusts only Tidewater's own user, so no other user of the machine may be able to read those,
in the controller's and nodes' folders, or in the copy that `run` makes of its standard input.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
def exposed(folder):
    """The files under it that hold the secret and that any user can reach and read."""
    if not folder.stat().st_mode & 0o001:
        return []
    files = [it for it in folder.iterdir() if it.is_file() and it.stat().st_mode & 0o004 and b"hunter2" in it.read_bytes()]
    return files + [file for inner in folder.iterdir() if inner.is_dir() for file in exposed(inner)]


os.umask(0o022)
program = build(HERE / "ordinary.c")
cluster = Cluster(nodes=2)
# As an administrator or an earlier release may have left them.
for folder in ["head0/blobs", "head0/output", "node0/blobs", "node0/chains"]:
    (cluster.folder / folder).mkdir(parents=True)
with cluster:
    job = cluster.detach("--stdin", "-", "--env", "PASSWORD=hunter2", program, "--", "show", "/dev/stdin", "say", "", "rest", input=b"hunter2")
    until(lambda: "hunter2" in cluster.call("logs", job)[1], 20)
    found = [file for member in cluster.running for file in exposed(cluster.folder / member)]

    if (cluster.folder / "head0").stat().st_mode & 0o777 != 0o755:
        verdict(False, "the controller changed the mode of its --dir, which could be /tmp or a disk that others use")

    temporary = SCRATCH / "tmp"
    temporary.mkdir()
    env = os.environ | {"TIDEWATER_CONFIG": str(cluster.config), "TMPDIR": str(temporary)}
    with subprocess.Popen([BIN, "run", "--detach", "--stdin", "-", program], env=env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as run:
        run.stdin.write(b"hunter2" * 10000)
        run.stdin.flush()
        found += until(lambda: exposed(temporary), 1.5) or []
    verdict(not found, "any user can read " + (", ".join(str(it.relative_to(SCRATCH))[:40] for it in found) or "nothing"))
