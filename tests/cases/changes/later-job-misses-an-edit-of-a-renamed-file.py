#!/usr/bin/env python3
"""A job renames a file out of a folder that is too large to be listed unasked, and is not fetched. A job that runs after it reads the
file. If the user has edited it meanwhile, that must fail as it does for a small folder, since a fetch would not make the rename.
Nor may a new file pass for absent, in a folder that the first job took away."""
from change_rig import WORK, write
from rig import Cluster, verdict

FILES = {"large/same": "old\n", "large/edited": "old\n", "large/empty": "", "large/deep/same": "deep\n", "large/deep/edited": "old\n"}
SCRIPT = "cd large; mv same edited empty ..; mv deep ../moved"

write(FILES | {f"large/{nth}": "" for nth in range(2100)})
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("--with=mv", "sh", "--", "-ec", SCRIPT, cwd=WORK)
    if (ending := cluster.call("wait", first))[0] != 0:
        verdict(False, f"the first job gave {ending}")
    write(dict.fromkeys(["large/edited", "large/empty", "large/deep/edited", "large/deep/new"], "new\n"))
    for name, due in ("same", "old\n"), ("moved/same", "deep\n"), ("edited", ""), ("empty", ""), ("moved/edited", ""), ("large/deep/new", ""):
        # A file that is an argument is sent ahead, with its folder's listing.
        for words in ["sh", "--", "-c", f"cat {name}"], ["cat", "--", name]:
            # Its own changes go elsewhere, so that the first job stays unfetched.
            status, out, err = cluster.call("run", f"--after={first}", "--output-dir=../other", *words, cwd=WORK)
            if (status, out) != (0 if due else 125, due) or not (due or "yours has changed too" in err):
                verdict(False, f"{words} gave {status}, {out!r} and {err!r}")
verdict(True, "each edit was noticed, and the other files were read")
