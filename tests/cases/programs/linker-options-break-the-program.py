#!/usr/bin/env python3
"""Programs that print one line are built by Tidewater's compilers, with linker options that many Makefiles have. Each should print it.
Before the fix each links without a word, is accepted, and dies of a segmentation fault before `main`."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

SOURCES = {
    "mpicc": ("hello.c", '#include <stdio.h>\nint main(void) { puts("hello"); }\n'),
    "mpicxx": ("hello.cpp", '#include <iostream>\nint main() { std::cout << "hello\\n"; }\n'),
    "mpifort": ("hello.f90", "print '(a)', 'hello'\nend\n"),
}
BUILDS = [
    ("mpicc", ["-Wl,-rpath,/opt/lib"]),
    ("mpicc", ["-Wl,-Bstatic", "-lm", "-Wl,-Bdynamic"]),
    ("mpicc", ["-Wl,--export-dynamic"]),
    ("mpicxx", ["-static-libstdc++"]),
    ("mpifort", ["-static-libgfortran"]),
]


def outcome(cluster, compiler, flags):
    name, text = SOURCES[compiler]
    (SCRATCH / name).write_text(text)
    return cluster.call("run", build(SCRATCH / name, *flags, compiler=compiler))[:2]


with Cluster(nodes=2, cpus=1) as cluster:
    builds = [it for it in BUILDS if it[0] != "mpifort" or shutil.which("gfortran")]
    if any(outcome(cluster, compiler, []) != (0, "hello\n") for compiler in {it[0] for it in builds}):
        cannot_tell("a program fails without the options too")
    outcomes = {" ".join([compiler, *flags]): outcome(cluster, compiler, flags) for compiler, flags in builds}
failed = {command: status for command, (status, out) in outcomes.items() if (status, out) != (0, "hello\n")}
verdict(not failed, f"{len(failed)} of {len(builds)} programs failed, with these statuses: {failed}")
