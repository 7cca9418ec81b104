#!/usr/bin/env python3
# Expected to fail.
"""With no cluster configured, `run` makes a private one. The job succeeds, its file cannot be put in --output-dir, and `run` says to try `tidewater fetch`.
The result should still exist, or `run` should have refused at the start. Instead `run` deletes the private cluster as it exits, and the only copy with it."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
temporary, blocked = SCRATCH / "tmp", SCRATCH / "results"
temporary.mkdir()
blocked.write_text("a file, where a folder was meant")
env = {name: value for name, value in os.environ.items() if name != "TIDEWATER_CONFIG"} | {"TMPDIR": str(temporary)}
done = subprocess.run([BIN, "run", "--output-dir", blocked, program, "--", "file", "1"], env=env, cwd=SCRATCH,
                      stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=100)
if "after" not in done.stdout:
    verdict(done.returncode != 0, f"the job was not run: {done.stderr.strip()}")
kept = [file for file in SCRATCH.rglob("*") if file.is_file() and b"the end, by thread 0" in file.read_bytes()]
verdict(bool(kept), f"{len(kept)} copies of the result are left; run said: {done.stderr.strip().splitlines()[-1]}")
