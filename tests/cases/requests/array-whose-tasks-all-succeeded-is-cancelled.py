#!/usr/bin/env python3
"""An array is cancelled while its last task, which has finished, is publishing. That task still succeeds, as a plain job would.

An array exits with 0 if all its tasks succeeded, and a cancelled job publishes nothing. This one has published everything,
gives 130, and fails the job that waits for it. CONTROL=1 leaves out the cancel.
"""
import os
from glob import glob

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

source, shared = SCRATCH / "many.c", SCRATCH / "shared"
source.write_text("""#include <stdio.h>
int main(void) { char name[9]; for (int i = 0; i < 1000; i++) { sprintf(name, "%d", i); FILE *f = fopen(name, "w"); putc('x', f), fclose(f); } }""")
program = build(source)
shared.mkdir()
with Cluster() as cluster:
    cluster.call("tenant", "set", "default", "--stores", shared.as_uri())
    array = cluster.detach("--array", 0, "--output", shared.as_uri(), program)
    second = cluster.detach("--after", array, "true")
    # Unlike Path.glob, this passes over a folder that goes while it looks.
    if not until(lambda: glob(f"{shared}/.tidewater-*.partial/*") or glob(f"{shared}/[0-9]*"), 20):
        cannot_tell("it did not begin to publish")
    if not os.environ.get("CONTROL"):
        cluster.call("cancel", array)
    statuses = [cluster.call("wait", job)[0] for job in (f"{array}_0", array, second)]
    if statuses[0] != 0:
        cannot_tell(f"the task gave {statuses[0]}")
    verdict(statuses == [0, 0, 0], f"the only task, its array and the job after it gave {statuses}")
