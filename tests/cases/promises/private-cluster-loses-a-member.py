#!/usr/bin/env python3
"""With no cluster configured, `run` starts its own. If that one's node and controller are killed, the job must still end with its answer."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "count.c").write_text("""
#include <stdio.h>
#include <unistd.h>

int main(void) {
    for (int i = 0; i < 5; i++, sleep(1)) printf("%d\\n", i), fflush(stdout);
}
""")
env = {name: value for name, value in os.environ.items() if name != "TIDEWATER_CONFIG"} | {"TMPDIR": str(SCRATCH)}
run = subprocess.Popen([BIN, "run", build(SCRATCH / "count.c")], cwd=SCRATCH, env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, bufsize=0)
atexit.register(run.kill)
first, members = run.stdout.readline(), []
for path in Path(f"/proc/{run.pid}/task").glob("*/children"):
    members += map(int, path.read_text().split())
if len(members) != 2:
    cannot_tell(f"`run` has {len(members)} children")
for pid in members:
    os.kill(pid, signal.SIGKILL)
try:
    out = first + run.communicate(timeout=60)[0]
except subprocess.TimeoutExpired:
    verdict(False, "`run` still waits after a minute")
verdict((run.returncode, out) == (0, b"0\n1\n2\n3\n4\n"), f"status {run.returncode}, with {out}")
