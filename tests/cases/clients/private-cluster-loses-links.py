#!/usr/bin/env python3
"""With no cluster configured, a job with `--output` leaves a link. If that is not published, `fetch` must get it, as the notice says."""
import json
import os
import subprocess

from client_rig import PROJECT, native, text_of
from rig import BIN, SCRATCH, cannot_tell, until, verdict

os.environ.pop("TIDEWATER_CONFIG", None)
os.environ["TMPDIR"] = str(SCRATCH)
if native(BIN, "run", "--with=ln", f"--output={PROJECT.as_uri()}/out/", "bash", "--", "-ec", "echo 7 > model; ln -s model best; ln -s none next")[0]:
    cannot_tell("the job failed")
if (PROJECT / "out/next").is_symlink():
    verdict(text_of(PROJECT / "out/best") == "7\n", "the links were published")
kept = next(SCRATCH.glob("tidewater-*"), None) or verdict(False, "the links were not published, and the cluster has gone")
os.environ["TIDEWATER_CONFIG"] = str(kept / "admin.toml")
with subprocess.Popen([BIN, "dev", "--nodes", "1", "--dir", kept], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as dev:
    try:
        until(lambda: native(BIN, "jobs")[0] == 0, 90)
        native(BIN, "fetch", json.loads(native(BIN, "jobs", "--json")[1])[0]["id"])
    finally:
        dev.terminate()
verdict(text_of(PROJECT / "best") == "7\n", f"the fetched link gives {text_of(PROJECT / 'best')!r}")
