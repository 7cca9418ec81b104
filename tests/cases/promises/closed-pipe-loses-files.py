#!/usr/bin/env python3
"""Ctrl-C on `tidewater run PROGRAM | tee log` ends `tee` too. The job's files must be fetched all the same, since a private cluster has the only copy."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "chatter.c").write_text("""
#include <stdio.h>
#include <unistd.h>

int main(void) {
    FILE *file = fopen("result", "w");
    fputs("hours of work", file);
    fclose(file);
    for (;; usleep(1000)) puts("working"), fflush(stdout);
}
""")
program = build(SCRATCH / "chatter.c")
env = {name: value for name, value in os.environ.items() if name != "TIDEWATER_CONFIG"} | {"TMPDIR": str(SCRATCH)}
for folder, is_interrupted in ("head", False), ("tee", True):
    run = subprocess.Popen([BIN, "run", "--output-dir", folder, program], cwd=SCRATCH, env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    try:
        if not run.stdout.readline():
            cannot_tell("the job printed nothing")
        run.stdout.close()
        if is_interrupted:
            run.send_signal(signal.SIGINT)
        status, result = run.wait(60), SCRATCH / folder / "result"
    finally:
        run.kill()
    if status not in (-signal.SIGINT, 141) or not result.exists() or result.read_text() != "hours of work":
        verdict(False, f"after `{folder}` had gone, `run` gave {status}, and the file is {'there' if result.exists() else 'missing'}")
verdict(True, "the file was fetched both times")
