"""What `tidewater run` must be told about one of Snakemake's jobs."""

import json
import math
import os
import shlex
import subprocess
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

SCRATCH_VARIABLES = ("TMPDIR", "TMP", "TEMP", "TEMPDIR")
# A job sees this machine's names in /tmp, but this folder begins empty.
OWN_SCRATCH = "/tmp" if Path("/tmp").is_symlink() else "/tmp/tidewater-tmpdir"


def for_files(working: Path, read: Iterable[str], written: Collection[str]) -> list[str]:
    """The working folder is sent as it is wanted, and its changes come back. All else must be named, and so must dot files."""

    def is_outside(path: Path) -> bool:
        return not path.resolve().is_relative_to(working)

    def is_dotted(path: Path) -> bool:
        # A dot folder that is outside, such as ~/.cache, holds more than this job's files.
        return path.name.startswith(".") and (not is_outside(path) or str(path) in written)

    inputs = {path for path in map(Path, read) if path.exists() and is_outside(path)}
    places = {path.parent.resolve() for path in map(Path, written) if is_outside(path.parent)}
    places |= {part for path in map(Path, written) for part in (path, *path.parents) if is_dotted(part)}
    return [f"--input={path}" for path in sorted(inputs)] + [f"--apply-in={path}" for path in sorted(places)]


def for_resources(resources: Mapping[str, object]) -> list[str]:
    """`mem_mb` is reserved and is no cap, since a rule that takes more also succeeds in a local run."""
    flags = []
    if isinstance(megabytes := resources.get("mem_mb"), int | float) and megabytes > 0:
        flags.append(f"--reserve={int(megabytes * 1_000_000)}")
    if isinstance(minutes := resources.get("runtime"), int | float) and minutes > 0:
        flags.append(f"--time={int(minutes * 60)}s")
    return flags + shlex.split(str(resources.get("tidewater_extra", "")))


def most_cpus() -> int:
    """Those of the largest node. If the cluster does not answer, `run` will say so."""
    listed = subprocess.run(["tidewater", "nodes", "--json"], capture_output=True, check=False, stdin=subprocess.DEVNULL)
    return max((math.ceil(node["cpus"]) for node in json.loads(listed.stdout or "[]")), default=1)


def for_threads(threads: int, others: Collection[str]) -> list[str]:
    """A rule with more threads than any node has cores still runs, as it would locally. Its own flags win."""
    if threads <= 1 or any(flag.startswith(("--cpus", "-c", "--threads", "-n")) for flag in others):
        return []
    return [f"--cpus={min(threads, most_cpus())}"]


def not_utf8(variables: Mapping[str, str]) -> list[str]:
    """The names of those that no job can be given."""
    lines = {name: os.fsencode(f"{name}={value}") for name, value in variables.items()}
    return [name for name, line in lines.items() if line.decode(errors="ignore").encode() != line]


def for_variables(variables: Mapping[str, str]) -> list[str]:
    """Only names are given, so no value shows in a list of processes. The client's own settings stay behind."""
    unfit = not_utf8(variables)
    passed = [f"--env={name}" for name in variables if not name.startswith("TIDEWATER_") and name not in unfit]
    return passed + [f"--env={name}={OWN_SCRATCH}" for name in SCRATCH_VARIABLES]
