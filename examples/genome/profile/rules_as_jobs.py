"""Snakemake, except that a command which a rule gives to the shell goes to run_command.py."""

import importlib
import inspect
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace
from typing import Any

snakemake = importlib.import_module("snakemake")
RUN_COMMAND = Path(__file__).resolve().with_name("run_command.py")


def start(command: str, **options: Any) -> "subprocess.Popen[Any]":
    caller = inspect.stack(0)[2].frame.f_locals
    if not caller.get(snakemake.common.RULEFUNC_CONTEXT_MARKER):
        return subprocess.Popen(command, **options)
    files = {kind: list(map(str, caller[kind])) for kind in ("input", "output", "log")}
    products = files["output"] + files["log"]
    local = [path for path in files["input"] + products if Path(path).is_fifo() or Path(path).is_socket()]
    local += [path for path in caller["input"] + caller["output"] if snakemake.io.is_flagged(path, "service")]
    local += [path for path in products if Path(path).is_absolute() or ".." in Path(path).parts]
    if local:
        print(f"tidewater: rule {caller['rule']} runs on this machine, since no job can reach {local[0]}", file=sys.stderr)
        return subprocess.Popen(command, **options)
    step = {"rule": caller["rule"], "shell": options.pop("executable", "/bin/sh"), "command": command}
    with tempfile.TemporaryFile("w+") as description:
        json.dump(step | {"inputs": files["input"], "products": products}, description)
        description.seek(0)
        options.update(shell=False, stdin=description)
        return subprocess.Popen([sys.executable, "-B", str(RUN_COMMAND)], **options)


# Snakemake 7 has no hook for this, and only here are the command, its variables and its rule's files all known.
vars(sys.modules["snakemake.shell"])["sp"] = SimpleNamespace(**vars(subprocess) | {"Popen": start})
snakemake.main()
