#!/usr/bin/env python3
"""A job writes a Zarr store, whose metadata are dot files. They must keep their names in folders that a fetch has made, also when a later
job overwrites them. In the user's own folders they must not."""
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "store.c").write_text(r'''
#include <stdio.h>
#include <sys/stat.h>
int main(int argc, char **argv) {
    mkdir("calls.zarr", 0755), mkdir("project", 0755);
    for (char **name = (char *[]){".profile", "calls.zarr/.zarray", "project/.envrc", NULL}; *name; name++) fputs(argv[1], fopen(*name, "w"));
}
''')
program = build(SCRATCH / "store.c")
top = SCRATCH / "out"
(top / "home/project").mkdir(parents=True)
(SCRATCH / "link").symlink_to(top / "home")
with Cluster(nodes=2) as cluster:
    runs = [("out/home", "old"), ("link", "new"), ("out/fresh", "new")]
    statuses = [cluster.call("run", "--overwrite", "--output-dir", folder, program, "--", text)[0] for folder, text in runs]
found = {str(path.relative_to(top)): path.read_text() for path in top.rglob("*") if path.is_file()}
right = ["home/_.profile", "home/calls.zarr/.zarray", "home/project/_.envrc", "fresh/.profile", "fresh/calls.zarr/.zarray", "fresh/project/.envrc"]
verdict(statuses == [0, 0, 0] and found == dict.fromkeys(right, "new"), f"statuses {statuses}, and the files {found}")
