#!/usr/bin/env python3
"""With no cluster configured, `run` starts one for the job alone. An output folder that can never be made must be refused before the job starts.
If the files cannot be written for another reason, the cluster's folder must be kept, and following the advice must get them."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import re

program = build(pathlib.Path(__file__).resolve().parent / "names.c")
(SCRATCH / "tmp").mkdir()
(SCRATCH / "out").write_text("a file, where a folder is wanted\n")
env = {name: value for name, value in os.environ.items() if name != "TIDEWATER_CONFIG"} | {"TMPDIR": str(SCRATCH / "tmp")}


def call(*words):
    return subprocess.run([BIN, *words], cwd=SCRATCH, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=150)


done = call("run", "--output-dir", "out/monday", program, "--", "plain")
if done.returncode != 125 or "computed" in done.stdout:
    verdict(False, f"the job was run though its files had nowhere to go: {done.stderr.strip()}")

# Not even root can make a file there.
done = call("run", "--output-dir", "/proc", program, "--", "plain")
folder, job = re.search(r"--dir (\S+)`", done.stderr), re.search(r"tidewater fetch (\w+)", done.stderr)
if done.returncode != 125 or not folder or not job or not Path(folder[1]).is_dir():
    verdict(False, f"the results were not kept: {done.stderr.strip()}")
dev = subprocess.Popen([BIN, "dev", "--nodes", "1", "--dir", folder[1]], stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
try:
    any("up, with" in line for line in dev.stderr)
    env["TIDEWATER_CONFIG"] = f"{folder[1]}/admin.toml"
    done = call("fetch", job[1], "--output-dir", "again")
finally:
    dev.terminate()
    dev.communicate()
verdict((SCRATCH / "again/result").exists(), f"from the kept cluster, fetch gave {done.returncode} {done.stderr.strip()}")
