#!/usr/bin/env python3
"""A program loads a plugin with `dlopen("libfast.so")`, which it finds through LD_LIBRARY_PATH. Its user names that plugin with `--with`.

The job should load it (N2). But its LD_LIBRARY_PATH keeps only the folders in which `ldd` found something, so the shipped plugin is
not found. This program then takes its fallback, and succeeds with another answer. CONTROL=1 adds `--env LD_LIBRARY_PATH`.
"""
# Expected to fail.
import os

from client_rig import CONTROL, PROJECT, native, same_as_native, write

write({"lib/fast.c": "int answer = 42;\n", "main.c": """#include <dlfcn.h>
#include <stdio.h>
int main(void) {
    void *plugin = dlopen("libfast.so", RTLD_NOW);
    printf("%d\\n", plugin ? *(int *)dlsym(plugin, "answer") : 40);
}
"""})
native("gcc", "-shared", "-fPIC", "lib/fast.c", "-o", "lib/libfast.so")
native("gcc", "main.c", "-o", "main")
os.environ["LD_LIBRARY_PATH"] = str(PROJECT / "lib")
same_as_native(["--with=lib/libfast.so", *["--env=LD_LIBRARY_PATH"] * CONTROL], "./main")
