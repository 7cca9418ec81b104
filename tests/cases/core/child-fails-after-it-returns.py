#!/usr/bin/env python3
"""A child returns its result, and then fails in an exit handler that was to save its work. Its parent must hear that it failed."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "late.c").write_text(r"""
#include <tidewater.h>
#include <unistd.h>
static void save(void) { _exit(3); }
static int64_t work(const void *argument, size_t len) { return atexit(save) + 42; }
int main(void) {
    tw_thread child;
    int64_t result;
    tw_main();
    tw_spawn((tw_function)work, "", 0, &child);
    int outcome = tw_join(child, &result);
    printf("%s %d\n", outcome == TW_CHILD_FAILED ? "failed" : "returned", (int)result);
}
""")
program = build(SCRATCH / "late.c")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program)
verdict(out == "failed 3\n", f"the job ended with {status}, and printed {out + err!r}")
