"""Snakemake 7, except that the command which a rule gives to the shell is run by `tidewater run`."""

import importlib
import inspect
import json
import math
import os
import shlex
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from typing import Any

snakemake = importlib.import_module("snakemake")


def start(command: str, **options: Any) -> "subprocess.Popen[Any]":
    rule = inspect.stack(0)[2].frame.f_locals
    if not rule.get(snakemake.common.RULEFUNC_CONTEXT_MARKER):
        return subprocess.Popen(command, **options)
    for path in [*rule["input"], *rule["output"]]:
        if Path(path).is_fifo() or snakemake.io.is_flagged(path, "service"):
            print(f"tidewater: rule {rule['rule']} runs on this machine, since no job can reach {path}", file=sys.stderr)
            return subprocess.Popen(command, **options)
    if rule["bench_record"]:
        print(f"tidewater: the benchmark of rule {rule['rule']} has only its time, with any wait for the cluster", file=sys.stderr)
        # It would sample `tidewater run`.
        importlib.import_module("snakemake.benchmark").BenchmarkTimer.work = lambda _: None
    written = [*rule["output"], *rule["log"]]
    folders = {Path(path).parent.resolve() for path in written}
    flags = [f"--input={path}" for path in rule["input"] if not Path(path).resolve().is_relative_to(Path.cwd())]
    flags += [f"--apply-in={folder}" for folder in folders if not folder.is_relative_to(Path.cwd())]
    flags += [f"--apply-in={path}" for path in written if "/." in f"/{path}"]
    flags += [f"--env={name}" for name in os.environ if not name.startswith("TIDEWATER_")]
    scratch = "/tmp" if Path("/tmp").is_symlink() else "/tmp/tidewater-tmpdir"
    flags += [f"--env={name}={scratch}" for name in ("TMPDIR", "TMP", "TEMP", "TEMPDIR")]
    extra = shlex.split(rule["resources"].get("tidewater_extra", ""))
    flags += ["--queue", "--stdin=/dev/null", f"--name={rule['rule']}", *extra]
    if rule["threads"] > 1 and not any(flag.startswith(("--cpus", "-c", "--threads", "-n")) for flag in extra):
        nodes = json.loads(subprocess.check_output(["tidewater", "nodes", "--json"]))
        flags.append(f"--cpus={min(rule['threads'], max((math.ceil(node['cpus']) for node in nodes), default=1))}")
    shell, options["shell"] = options.pop("executable", "/bin/sh"), False
    return subprocess.Popen(["tidewater", "run", *flags, shell, "--", "-c", command], **options)


# Snakemake 7 has no hook for this.
vars(sys.modules["snakemake.shell"])["sp"] = SimpleNamespace(**vars(subprocess) | {"Popen": start})
snakemake.main()
