#!/usr/bin/env python3
"""A job sets modes with open, mkdir, umask and chmod. Its files must be delivered with the modes that a native run gives them,
less any set-id bit and what the user's own umask withholds."""
import os
import pathlib
import subprocess
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "modes.c").write_text(r'''
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static int make(const char *name, int mode) { return write(creat(name, mode), "x", 1) != 1; }
int main(void) {
    return make("plain", 0666) || make("patients.tsv", 0600) || make("sealed", 0444) || creat("empty", 0640) < 0
        || make("next.sh", 0644) || chmod("next.sh", 06755)
        || mkdir("draft", 0700) || mkdir("draft/open", 0777) || make("draft/open/key", 0400) || rename("draft", "keys")
        || (umask(077), mkdir("masked", 0777)) || make("masked/notes", 0666);
}
''')


def modes(folder, mask):
    return {str(path.relative_to(folder)): oct(path.stat().st_mode & mask) for path in folder.rglob("*")}


program = build(SCRATCH / "modes.c")
with Cluster(nodes=2) as cluster:
    for umask in (0o022, 0o002, 0o077):
        os.umask(umask)
        native, fetched = SCRATCH / f"native-{umask}", SCRATCH / f"fetched-{umask}"
        native.mkdir()
        subprocess.run([program], cwd=native, check=True)
        status = cluster.call("run", "--output-dir", fetched, program)[0]
        right, found = modes(native, 0o777 & ~umask), modes(fetched, 0o7777)
        if status != 0 or found != right:
            verdict(False, f"with umask {umask:o}, status {status} and {found}, where {right} is right")
verdict(True, f"{len(found)} modes were right under each umask")
