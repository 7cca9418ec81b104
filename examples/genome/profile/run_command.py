"""Runs one rule's command as a job. The arguments of `run` come as JSON on standard input."""

import filecmp
import glob
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import IO

SCRATCH_VARIABLES = ("TMPDIR", "TMP", "TEMPDIR", "TEMP")


def run(rule: str, shell: str, command: str, inputs: list[str], products: list[str]) -> int:
    # Rules often leave a script, a table or an index undeclared. The job cannot append to such a file, and so cannot begin it anew.
    words = set(re.findall(r"[^\s\"'`=<>|;&(),]+", command))
    patterns = [word for word in words if "*" in word and word.strip("*")]
    patterns += [f"{glob.escape(word)}.*" for word in words if os.path.basename(word) and (os.path.dirname(word) or os.path.isfile(word))]
    paths = words.union(*map(glob.glob, patterns))
    named = [path for path in paths if os.path.isfile(path) and os.access(path, os.R_OK) and not (os.path.isabs(path) and is_the_systems(path))]
    begun = list(filter(os.path.isfile, products))
    folders = {os.path.dirname(path) or "." for path in [".", *products]} | set(filter(os.path.isdir, products))
    folders |= {os.path.dirname(word) for word in words if word[0] not in "/." and not os.path.lexists(word) and os.path.isdir(os.path.dirname(word))}
    preparation = f"mkdir -p -- {shlex.join(sorted(folders))} || exit; "
    # An edit that changes nothing makes these the job's own, to which it can add.
    preparation += f"sed -i '' -- {shlex.join(begun)} || exit; " if begun else ""

    options = [f"--input={path}" for path in sorted({*inputs, *named, *filter(os.path.exists, products)})]
    options += [f"--env={name}" for name in os.environ if not name.startswith("TIDEWATER_") and name not in ("PWD", "OLDPWD")]
    options += [f"--env={name}=/tmp" for name in SCRATCH_VARIABLES]
    options += ["--queue", "--no-base-names", "--find-commands", "--stdin=/dev/null", f"--name={rule}"]
    os.makedirs(".snakemake", exist_ok=True)
    fetched = Path(tempfile.mkdtemp(prefix="tidewater-", dir=".snakemake"), "files")
    status = run_with_all_it_needs(options, shell, preparation + command, fetched)
    kept = [file for file in sorted(fetched.rglob("*")) if not deliver(file, file.relative_to(fetched), products)]
    for file in kept:
        print(f"tidewater: rule {rule} would replace {file.relative_to(fetched)}, which is not its output or log; its version is {file}", file=sys.stderr)
    if not kept:
        shutil.rmtree(fetched.parent)
    return status or int(bool(kept))


def run_with_all_it_needs(options: list[str], shell: str, command: str, fetched: Path) -> int:
    """Only running it shows that `tar -z` executes gzip. Such a job is stopped there, and nothing of it is kept, so it can start again."""
    added: set[str] = set()
    while True:
        with tempfile.TemporaryFile() as printed:
            words = ["tidewater", "run", *options, *(f"--with={path}" for path in added), f"--output-dir={fetched}", shell, "--", "-c", command]
            status, needed = attend(words, printed)
            if status != 127 or needed <= added or any(path.endswith(".py") for path in needed):
                printed.seek(0)
                shutil.copyfileobj(printed, sys.stdout.buffer)
                return status
        added |= needed
        shutil.rmtree(fetched, ignore_errors=True)
        print(f"tidewater: starting again with {', '.join(needed)}", file=sys.stderr)


def attend(words: list[str], printed: IO[bytes]) -> tuple[int, set[str]]:
    """Returns the status of `tidewater run`, and the files that it says the job lacked."""
    needed: set[str] = set()
    with subprocess.Popen(words, stdout=printed, stderr=subprocess.PIPE) as job:
        for number in signal.SIGINT, signal.SIGTERM:
            signal.signal(number, lambda *_: job.terminate())
        for line in job.stderr or ():
            needed.update(re.findall(r"it needs (/.+), which was not shipped", os.fsdecode(line)))
            sys.stderr.buffer.write(line)
            sys.stderr.flush()
    return job.returncode, needed


def is_the_systems(path: str) -> bool:
    """The job has its own devices, and `run` ships commands."""
    return path.startswith(("/dev/", "/proc/", "/sys/")) or os.access(path, os.X_OK)


def deliver(file: Path, place: Path, products: list[str]) -> bool:
    """Moves the job's file to its place, unless that would spoil one that the rule has not declared."""
    is_declared = any(place.resolve().is_relative_to(Path(product).resolve()) for product in products)
    is_link = file.is_symlink()
    if file.is_dir() and not is_link:
        place.mkdir(file.stat().st_mode, exist_ok=True)
    elif not os.path.lexists(place):
        shutil.move(file, place)
    elif is_same(file, place):
        if is_declared and not is_link and not place.is_symlink():
            shutil.copymode(file, place)
    elif not is_declared:
        return False
    elif is_link or place.is_symlink() or place.stat().st_nlink > 1:
        place.unlink()
        shutil.move(file, place)
    else:
        # The rule's Python may have it open.
        shutil.copy(file, place)
    return True


def is_same(file: Path, place: Path) -> bool:
    if file.is_symlink():
        return place.is_symlink() and os.readlink(file) == os.readlink(place)
    return place.is_file() and filecmp.cmp(file, place, shallow=False)


sys.exit(run(**json.load(sys.stdin)))
