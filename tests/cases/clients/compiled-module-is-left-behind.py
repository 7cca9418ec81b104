#!/usr/bin/env python3
"""A script imports a compiled module that lies beside it, as `build_ext --inplace` and f2py leave one, and has a fallback.

`run` ships the modules that a script names from its folder (N3). It looks only for `NAME.py` and folders, so the job takes the
fallback, and succeeds with another answer. CONTROL=1 names the module with `--input`.
"""
# Expected to fail.
from client_rig import CONTROL, PYTHON, native, need, same_as_native, write

need(PYTHON, "gcc")
write({"main.py": "try:\n    from kernel import STEPS\nexcept ImportError:\n    STEPS = 1\nprint(STEPS)\n", "kernel.c": """
/* The stable interface, spelt out so that Python's headers are not needed. */
struct { long references; void *type, *init; long index; void *copy; const char *name, *doc; long size; void *rest[5]; } module = {1, .name = "kernel", .size = -1};
void *PyModule_Create2(void *, int);
int PyModule_AddIntConstant(void *, const char *, long);
void *PyInit_kernel(void) {
    void *made = PyModule_Create2(&module, 3);
    PyModule_AddIntConstant(made, "STEPS", 1000);
    return made;
}
"""})
native("gcc", "-shared", "-fPIC", "kernel.c", "-o", "kernel.abi3.so")
same_as_native(["--input=kernel.abi3.so"] * CONTROL, PYTHON, "main.py")
