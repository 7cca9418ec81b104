#!/usr/bin/env python3
"""`producer | timeout 5 tidewater run PROGRAM`, where the producer goes on, as `tail -f` or `yes` does.

An interrupt ends a `run`. But one that comes while `run` copies the pipe for its second start is only noted, so `timeout`
never returns, and the copy grows for as long as the producer lasts. CONTROL=1 gives `--stdin -`, so there is no second start.
"""
import os
import subprocess

from rig import BIN, SCRATCH, Cluster, build, until, verdict

source = SCRATCH / "first.c"
source.write_text("#include <stdio.h>\nint main(void) { putchar(getchar()); }")
program = build(source)
with Cluster() as cluster:
    producer = subprocess.Popen(["bash", "-c", "while seq 1000; do sleep 0.05; done"], stdout=subprocess.PIPE)
    run = subprocess.Popen(["timeout", "5", BIN, "run", *(["--stdin", "-"] if os.environ.get("CONTROL") else []), program], cwd=SCRATCH,
                           stdin=producer.stdout, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config), "TMPDIR": str(SCRATCH)})
    has_ended = until(lambda: run.poll() is not None, 25)
    producer.kill()
    run.wait(20)
verdict(has_ended, f"20 s after its SIGTERM, run {'had ended' if has_ended else 'was still copying its standard input'}")
