#!/usr/bin/env python3
# Expected to fail.
"""With no cluster configured, `run` starts a private one. If the files then cannot be written, it should keep them somewhere, or refuse before it starts.
It runs the job to its end, says "try `tidewater fetch`", and deletes the cluster with the only copy."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, temporary = build(Path(__file__).with_name("work.c")), SCRATCH / "tmp"
temporary.mkdir()
(SCRATCH / "results").write_text("a file, where the user thought there was a folder")
env = {name: value for name, value in os.environ.items() if name != "TIDEWATER_CONFIG"} | {"TMPDIR": str(temporary)}
done = subprocess.run([BIN, "run", "--output-dir", "results/monday", program, "--", "notes", "0"],
                      cwd=SCRATCH, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90)
if "saved" not in done.stdout:
    verdict(True, f"refused before the job ran: {done.stderr.strip()}") if "results" in done.stderr else cannot_tell(done.stderr)
kept = [path for path in SCRATCH.rglob("*") if path.is_file() and path.stat().st_size < 100_000 and b"a day's work" in path.read_bytes()]
verdict(bool(kept), f"the job ran, and its file is {kept[0] if kept else 'nowhere'}: {done.stderr.splitlines()[-1]}")
