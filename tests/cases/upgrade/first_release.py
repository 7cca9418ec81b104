#!/usr/bin/env python3
"""Builds the first release from the repository's own history, once, and keeps it under target/releases.

The cases of this folder do so themselves if need be. Run this beforehand to keep the build out of their time limits.
"""
import fcntl
import os
import shutil
import subprocess
from pathlib import Path

COMMIT = "7a560f1"
ROOT = Path(__file__).resolve().parents[3]
FOLDER = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "releases" / COMMIT
BINARY, SOURCE = FOLDER / "tidewater", FOLDER / "source"
NO_HISTORY = f"this checkout has no history, from which to build release {COMMIT}"


def prepare() -> bool:
    """Returns whether BINARY and SOURCE are there. In a shallow clone, or in plain files, they cannot be made."""
    FOLDER.mkdir(parents=True, exist_ok=True)
    with open(FOLDER / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not SOURCE.exists():
            if not has_history():
                return False
            draft = FOLDER / "source.new"
            draft.mkdir(exist_ok=True)
            archive = subprocess.check_output(["git", "archive", COMMIT], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=archive, cwd=draft, check=True)
            draft.rename(SOURCE)
        if not BINARY.exists():
            build = FOLDER / "build"
            command = ["cargo", "build", "--release", "--locked", "--package", "tidewater-cli", "--target-dir", build]
            subprocess.run(command, cwd=SOURCE, env=os.environ | {"CARGO_PROFILE_RELEASE_DEBUG": "false"}, check=True)
            (build / "release/tidewater").rename(BINARY)
            shutil.rmtree(build)
    return True


def has_history() -> bool:
    find = ["git", "cat-file", "-e", COMMIT + "^{commit}"]
    return bool(shutil.which("git")) and subprocess.run(find, cwd=ROOT, capture_output=True, check=False).returncode == 0


if __name__ == "__main__":
    print(BINARY if prepare() else f"SKIPPED  upgrades in mid-job, because {NO_HISTORY}")
