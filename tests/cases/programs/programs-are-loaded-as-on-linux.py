#!/usr/bin/env python3
"""Each page of a program's segments must hold and allow what it does natively, whatever their layout and however the program is started.

The layouts are those of /usr/bin and of any folders that are given as arguments, those that a conda environment adds, and some that packers and `patchelf` make."""
import re
import subprocess
import sys
from pathlib import Path

from elf_layouts import Layout, Segment, build_probe, survey, write_program
from rig import SCRATCH, Cluster, verdict


def pie(*segments, align=0x1000, headers_at=64):
    return Layout(False, align, headers_at, [Segment(*it) for it in segments])


CODE, DATA = ("rx", 0, 0, 0x2345, 0x2345), ("rw", 0x2d10, 0x3d10, 0x1400, 0x5000)
layouts = {
    "go-with-data-after-its-zeros": pie(("rx", 0, 0x400000, 0x2590, 0x2590), ("r", 0x3000, 0x403000, 0x1108, 0x1108), ("rw", 0x5000, 0x405000, 0x10f0, 0x10f0),
                                        ("rw", 0x7000, 0x407000, 0xae0, 0x7b40), ("rw", 0x9000, 0x40f000, 0xe8, 0xe8)),
    "lld": pie(("r", 0, 0, 0x1928, 0x1928), ("rx", 0x1940, 0x2940, 0x2090, 0x2090), ("rw", 0x39d0, 0x59d0, 0x1d08, 0x2630), ("rw", 0x56d8, 0x86d8, 0xc65, 0xe30)),
    "code-with-a-gap": pie(("r", 0, 0, 0x1738, 0x1738), ("rx", 0x2000, 0x2000, 80, 80), ("rx", 0x8000, 0x8000, 0x12b5, 0x12b5), ("r", 0xa000, 0xa000, 0xb88, 0xb88),
                           ("rw", 0xb6e0, 0xb6e0, 0x1084, 0x35d0), align=0x8000),
    "plain": pie(("r", 0, 0, 2408, 2408), ("rx", 4096, 4096, 1885, 1885), ("r", 8192, 8192, 564, 564), ("rw", 11632, 15728, 672, 744)),
    "fixed": pie(("r", 0, 0x400000, 9944, 9944), ("rx", 0x3000, 0x403000, 0x1c8d, 0x1c8d), ("r", 0x5000, 0x405000, 0x18b0, 0x18b0),
                 ("rw", 0x69b0, 0x4079b0, 14984, 18616))._replace(is_fixed=True),
    "headers-moved-to-the-end": pie(CODE, DATA, ("rw", 0x90000, 0x90000, 0x800, 0x800), headers_at=0x90000),
    "code-after-data": pie(CODE, DATA, ("rx", 0x5000, 0xa000, 0x1800, 0x1800)),
    "constants-after-data": pie(CODE, DATA, ("r", 0x5000, 0xa000, 0x1800, 0x1800)),
    "data-before-code": pie(("rw", 0, 0, 0x1234, 0x1234), ("rx", 0x2000, 0x2000, 0x1800, 0x1800), ("rw", 0x4000, 0x5000, 0x100, 0x2000)),
    "one-segment-for-all": pie(("rwx", 0, 0, 0x2345, 0x6000)),
    "packed": pie(("rw", 0, 0, 0x1000, 0x9000), ("rx", 0, 0x9000, 0x2345, 0x2345)),
    "zeros-apart": pie(CODE, ("rw", 0x3000, 0x3000, 0x123, 0x123), ("rw", 0x4000, 0x6000, 0, 0x2345)),
    "data-that-share-a-page": pie(CODE, ("rw", 0x3000, 0x3000, 0x123, 0x123), ("rw", 0x4200, 0x3200, 0x1000, 0x2000)),
    "constants-that-share-a-page-with-data": pie(CODE, ("r", 0x3000, 0x3000, 0x1123, 0x1123), ("rw", 0x5200, 0x4200, 0x100, 0x2000)),
    "huge-alignment": pie(CODE, ("rw", 0x2d10, 0x202d10, 0x1400, 0x5000), align=0x200000),
    "many-segments": pie(CODE, *[("rw", 0x3000 + nth * 0x1000, 0x3000 + nth * 0x2000, 0x800, 0x900) for nth in range(15)]),
} | survey(Path("/usr/bin"), *map(Path, sys.argv[1:]))

folder, probe, differences = SCRATCH / "layouts", build_probe(), []
folder.mkdir()
for name, layout in layouts.items():
    write_program(folder / name, layout, probe)


def compare(name, how, status, out, err):
    wanted, found = subprocess.check_output([folder / name], text=True).split(), out.split()
    pages = sorted({page for it in layouts[name].segments for page in layouts[name].pages(it)})
    if status != 0 or len(found) != len(wanted):
        differences.append(f"{name}, {how}: status {status}, {err[:200]!r}")
    elif wrong := [(page, found[page][:5], wanted[page][:5]) for page in pages if found[page] != wanted[page]]:
        differences.append(f"{name}, {how}: {len(wrong)} pages differ, such as {wrong[:2]}")


with Cluster(nodes=2, cpus=1, memory="4GiB") as cluster:
    script = 'for each in "$@"; do "$each"; echo "status $?"; done'
    shipped = [word for name in layouts for word in ("--with", folder / name)]
    for name in layouts:
        compare(name, "as the job", *cluster.call("run", folder / name))
    for how, words in [("shipped", [folder / name for name in layouts]), ("copied", [f"./{name}" for name in layouts])]:
        first = f'cp {folder}/* . && ' * (how == "copied")
        status, out, err = cluster.call("run", *shipped, "--with", "cp", "bash", "--", "-c", f"cd /tmp && {first}{script}", "-", *words, limit=200)
        runs = re.findall(r"(?s)(.*?)status (\d+)\n", out)
        if len(runs) != len(layouts):
            verdict(False, f"{how}: status {status}, {err[-300:]}")
        for name, (pages, ending) in zip(layouts, runs):
            compare(name, how, int(ending), pages, err)
print(*differences, sep="\n")
verdict(not differences, f"{len(differences)} of {3 * len(layouts)} starts differ: {differences[:1]}")
