#!/usr/bin/env python3
"""A module gets its library through the DT_RPATH of the program that loads it, as conda-forge's netCDF4 does. The system has one of that name too."""
import subprocess

from client_rig import same_as_native
from rig import SCRATCH

env = SCRATCH / "env"
for folder in "bin", "lib", "site":
    (env / folder).mkdir(parents=True)


def gcc(text, *flags):
    subprocess.run(["gcc", "-xc", "-", "-xnone", *flags], input=text, text=True, check=True)


gcc("""#include <dlfcn.h>
#include <stdio.h>
int main(int n, char **v) {
    void *module = dlopen(v[1], RTLD_NOW);
    puts(module ? ((char *(*)(void))dlsym(module, "version"))() : dlerror());
}""", "-o", env / "bin/host", "-Wl,--disable-new-dtags,-rpath,/none:$ORIGIN/../lib")
gcc('char *zlibVersion(void) { return "its own"; }', "-shared", "-fPIC", "-Wl,-soname,libz.so.1", "-o", env / "lib/libz.so.1")
gcc("char *zlibVersion(void); char *version(void) { return zlibVersion(); }", "-shared", "-fPIC", env / "lib/libz.so.1", "-o", env / "site/solver.so")
same_as_native([f"--image={env}/site"], env / "bin/host", env / "site/solver.so")
