#!/usr/bin/env python3
"""A user presses Ctrl-C in `producer | script`, where the script calls `run --output`. The cluster is 150 ms away.

Ctrl-C cancels a `run`, and a cancelled job publishes nothing. But `run` is then copying the inherited pipe for its
second start. The Ctrl-C ends the producer, and `run` takes that for the end of the input. It submits a new job after the
interrupt, whose answer for half the input replaces the good one. CONTROL=1 gives `--stdin -`, so there is no second start.
"""
import os
import signal
import subprocess
import time

from clients.tcp_link import linked
from rig import BIN, SCRATCH, Cluster, build, cannot_tell, until, verdict

CONTROL = bool(os.environ.get("CONTROL"))
source, shared, said = SCRATCH / "count.c", SCRATCH / "shared", SCRATCH / "said"
source.write_text(r"""#include <stdio.h>
int main(void) { int n = 0, c; while ((c = getchar()) != EOF) n += c == '\n'; fprintf(fopen("count", "w"), "%d", n); }""")
program = build(source)
shared.mkdir()
(shared / "count").write_text("1000")
with Cluster() as cluster, open(said, "w") as err:
    cluster.call("tenant", "set", "default", "--stores", shared.as_uri())
    far = linked(cluster, lambda: lambda *_: time.sleep(0.075))
    script = f'{BIN} run {"--stdin -" * CONTROL} --output {shared.as_uri()} {program}; echo "run gave $?" >&2'
    shell = subprocess.Popen(["bash", "-c", f"(seq 500; sleep 40; seq 500) | bash -c '{script}'"], cwd=SCRATCH, stderr=err,
                             env=os.environ | {"TIDEWATER_CONFIG": str(far), "TMPDIR": str(SCRATCH)}, start_new_session=True,
                             preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))  # noqa: PLW1509
    is_copying = until(lambda: "when standard input ends" in said.read_text(), 25)
    os.killpg(shell.pid, signal.SIGINT)
    interrupted_at = time.time()
    shell.wait(20)
    if not is_copying:
        cannot_tell(said.read_text())
    late = [job["state"] for job in cluster.listing("jobs") if job["submitted_at"] > interrupted_at]
count = (shared / "count").read_text()
verdict(not late and count == "1000",
        f"jobs submitted after Ctrl-C: {late}; the published count of 1000 is now {count}; {said.read_text().splitlines()[-1]}")
