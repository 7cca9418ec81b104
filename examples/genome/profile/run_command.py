"""Runs one rule's command as a job. The arguments of `run` come as JSON on standard input."""

from __future__ import annotations

import filecmp
import itertools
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

from by_products import ByProducts
from expansion import SCRATCH_VARIABLES
from named_paths import (
    appended_files,
    bulky_parts,
    is_inside,
    named_paths,
    namesakes,
    versions,
    words_of,
)

STATUS_OF_TIDEWATER = 125
MOST_UPLOADS = 5


def run(rule: str, shell: str, command: str, inputs: list[str], products: list[str]) -> int:
    words = words_of(command)
    appended = {path for path in appended_files(command) if not any(map(Path(path).is_relative_to, products))}
    extended = sorted(filter(os.path.isfile, appended))
    begun = [*filter(os.path.isfile, products), *extended]
    folders = {os.path.dirname(path) or "." for path in [".", *products]} | set(filter(os.path.isdir, products))
    folders |= {os.path.dirname(word) for word in words if word[0] not in "/." and not os.path.lexists(word) and os.path.isdir(os.path.dirname(word))}
    preparation = f"mkdir -p -- {shlex.join(sorted(folders))} || exit; "
    # An edit that changes nothing makes these the job's own, to which it can add.
    preparation += f"sed -i '' -- {shlex.join(begun)} || exit; " if begun else ""
    # Other rules may add to these too, so the job first prints how long its copies are.
    preparation += f"stat -c %s -- {shlex.join(extended)} || exit; " if extended else ""

    options = [f"--env={name}" for name in os.environ if not name.startswith("TIDEWATER_") and name not in ("PWD", "OLDPWD")]
    options += [f"--env={name}=/tmp" for name in SCRATCH_VARIABLES]
    options += ["--queue", "--no-base-names", "--find-commands", "--staged", "--stdin=/dev/null", f"--name={rule}"]
    os.makedirs(".snakemake", exist_ok=True)
    fetched = Path(tempfile.mkdtemp(prefix="tidewater-", dir=".snakemake"), "files")
    by_products = ByProducts(rule, products)
    changing: set[Path] = set()
    for _ in range(MOST_UPLOADS):
        certain = {*inputs, *extended, *by_products.unchanged(), *filter(os.path.exists, products)}
        shipped = {*certain, *(path for path in named_paths(command, inputs) if os.path.normpath(path) not in appended)}
        unsteady = {path for path in shipped - certain if Path(path) in changing}
        withheld = bulky_parts(command, shipped - certain) | set(filter(is_inside, unsteady))
        shipped -= namesakes(words, unsteady) - withheld
        before = versions(shipped)
        status, lengths = run_with_all_it_needs(options, shipped, withheld, shell, preparation + command, fetched, len(extended))
        # Another rule may have changed a file while that was uploaded. The job may do without it.
        changed = {Path(path) for path, _ in before.items() ^ versions(shipped).items()}
        if status != STATUS_OF_TIDEWATER or fetched.exists() or not changed:
            break
        changing.update(changed, *(path.parents for path in changed))
    deliver_additions(fetched, dict.fromkeys(appended - set(extended), 0) | dict(zip(extended, map(int, lengths))))
    kept = deliver_all(fetched.resolve(), products, shipped, by_products)
    for place in kept:
        print(f"tidewater: rule {rule} would replace {place}, which is not its output or log; its version is {fetched / place}", file=sys.stderr)
    if not kept:
        shutil.rmtree(fetched.parent)
    return status or int(bool(kept))


def run_with_all_it_needs(options: list[str], shipped: set[str], withheld: set[str], shell: str, command: str, fetched: Path, own_lines: int) -> tuple[int, list[bytes]]:
    """Only running it shows that `tar -z` executes gzip, or that a tool reads the folder that it names.

    Such a job is stopped there, and nothing of it is kept, so it can start again. Its first `own_lines` are returned, and not shown.
    """
    added: set[str] = set()
    while True:
        with tempfile.TemporaryFile() as printed:
            paths = [f"--withhold={path}" if path in withheld else f"--input={path}" for path in sorted(shipped)]
            words = ["tidewater", "run", *paths, *options, *(f"--with={path}" for path in added), f"--output-dir={fetched}", shell, "--", "-c", command]
            status, needed = attend(words, printed)
            lacks_input = bool(withheld) and any(path.startswith("/job/") for path in needed)
            if status != 127 or not lacks_input and (needed <= added or any(path.endswith(".py") for path in needed)):
                printed.seek(0)
                head = list(itertools.islice(printed, own_lines))
                shutil.copyfileobj(printed, sys.stdout.buffer)
                return status, head
        if lacks_input:
            withheld = set()
        else:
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


def deliver_additions(fetched: Path, lengths: dict[str, int]) -> None:
    """Adds to each local file what the job added to its copy. One that it changed otherwise is left in `fetched`."""
    def is_plain(name: str) -> bool:
        return (fetched / name).is_file() and (fetched / name).resolve() == fetched.resolve() / name

    for name in filter(is_plain, lengths):
        if os.path.isfile(name):
            with open(fetched / name, "rb") as jobs, open(name, "rb") as local:
                if jobs.read(lengths[name]) != local.read(lengths[name]):
                    continue
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT, (fetched / name).stat().st_mode)
        with open(fetched / name, "rb") as jobs, open(descriptor, "ab") as end:
            jobs.seek(lengths[name])
            shutil.copyfileobj(jobs, end, 16 << 20)
        (fetched / name).unlink()


def deliver_all(fetched: Path, products: list[str], shipped: set[str], by_products: ByProducts) -> list[Path]:
    """Returns the places that were left as they are. All is judged before any link is made, so that none changes what a path means."""
    declared = [entry(Path(product)) for product in products]
    linkable = declared + [Path(path).resolve() for path in shipped]
    places = sorted(file.relative_to(fetched) for file in fetched.rglob("*"))
    replaceable = {place for place in places if any(map(entry(place).is_relative_to, declared))}
    own = by_products.unchanged()
    new = {str(place) for place in places if place not in replaceable and not os.path.lexists(place)}
    replaceable.update(map(Path, own))
    links = {place: target_of(place, fetched, linkable) for place in places if (fetched / place).is_symlink()}
    kept = [place for place in places if place not in links and not deliver(fetched / place, place, place in replaceable)]
    by_products.remember((own | new) - set(map(str, kept)))
    return kept + [place for place, target in links.items() if target and not deliver_link(target, place, place in replaceable)]


def entry(path: Path) -> Path:
    """Where the name itself lies, even if it is a link."""
    return path.parent.resolve() / path.name


def target_of(place: Path, fetched: Path, linkable: list[Path]) -> str | None:
    """What a fetched link must say at its place. `run` has made it lead to an input, or to another of the job's files."""
    link = fetched / place
    said = os.readlink(link)
    end = Path(os.path.normpath(link.parent / said))
    if end.resolve() != link.resolve():
        end = link.resolve()
    if end.is_relative_to(fetched):
        end = end.relative_to(fetched).absolute()
        if end.is_dir() and not any(map(end.resolve().is_relative_to, linkable)):
            print(f"tidewater: the link {place} is left out, since the job had only a part of {end}", file=sys.stderr)
            return None
    return str(end) if os.path.isabs(said) else os.path.relpath(end, place.parent.resolve())


def deliver_link(target: str, place: Path, is_declared: bool) -> bool:
    if os.path.realpath(place) == os.path.realpath(place.parent / target):
        return True
    if os.path.lexists(place):
        if not is_declared:
            return False
        place.unlink()
    place.symlink_to(target)
    return True


def deliver(file: Path, place: Path, is_declared: bool) -> bool:
    """Moves the job's file to its place, unless that would spoil one that the rule has not declared."""
    if file.is_dir():
        place.mkdir(file.stat().st_mode, exist_ok=True)
    elif not os.path.lexists(place):
        shutil.move(file, place)
    elif place.is_file() and filecmp.cmp(file, place, shallow=False):
        if is_declared and not place.is_symlink():
            shutil.copymode(file, place)
    elif not is_declared:
        return False
    elif place.is_symlink() or place.stat().st_nlink > 1:
        place.unlink()
        shutil.move(file, place)
    else:
        # The rule's Python may have it open.
        shutil.copy(file, place)
    return True


sys.exit(run(**json.load(sys.stdin)))
