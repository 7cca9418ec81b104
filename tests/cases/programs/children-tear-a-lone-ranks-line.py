#!/usr/bin/env python3
"""A job's only rank prints a little over 4 KiB with printf, and then joins a child that prints 2 MB. Every line must be whole."""
import re, sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "tearing.c"
source.write_text("""
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>
static int64_t print(void *argument, size_t len) {
    for (int nth = 0; nth < 40000; nth++) printf("child %044d\\n", nth);
    return 0;
}
int main(void) {
    tw_main();
    for (int nth = 0; nth < 100; nth++) printf("rank %045d\\n", nth);
    sleep(3);
    tw_thread child;
    int64_t result;
    int error = tw_spawn(print, "", 0, &child) || tw_join(child, &result);
    sleep(3);
    return error;
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", build(source))
torn = [line for line in out.splitlines() if not re.fullmatch(r"child \d{44}|rank \d{45}", line)]
verdict(status == 0 and not torn, f"status {status}, and the torn lines are {torn}. {err.strip()}")
