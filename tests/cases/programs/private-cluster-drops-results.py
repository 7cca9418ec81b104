#!/usr/bin/env python3
# Expected to fail.
"""With no cluster configured, `run` starts one for the job alone. Here the job succeeds, but its file cannot be put where it was asked for.
The mistake should be caught before the job starts, or the results kept somewhere. `run` advises `tidewater fetch`,
and then deletes the cluster with the only copy."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

HERE = pathlib.Path(__file__).resolve().parent
program = build(HERE / "names.c")
(SCRATCH / "tmp").mkdir()
(SCRATCH / "out").write_text("a file, where a folder is wanted\n")
env = {name: value for name, value in os.environ.items() if name != "TIDEWATER_CONFIG"} | {"TMPDIR": str(SCRATCH / "tmp")}
done = subprocess.run([BIN, "run", "--output-dir", "out", program, "--", "plain"], cwd=SCRATCH, env=env,
                      stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
has_run = "computed" in done.stdout
kept = any(path.is_file() for path in (SCRATCH / "tmp").rglob("*")) or any(SCRATCH.rglob("result*"))
verdict(not has_run or kept, f"the job {'ran' if has_run else 'did not run'}, {'something' if kept else 'nothing'} was kept, "
                             f"and `run` said {done.stderr.strip().splitlines()[-1]!r}")
