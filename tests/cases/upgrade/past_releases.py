#!/usr/bin/env python3
"""Builds each past release from the repository's own history, once, and keeps it for all checkouts in ~/.cache/tidewater/releases.

The cases that need one do so themselves if need be. Run this beforehand to keep the builds out of their time limits.
"""
import fcntl
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tidewater/releases"


class Release:
    def __init__(self, commit: str) -> None:
        self.commit = commit
        self.folder = CACHE / commit
        self.binary, self.source = self.folder / "tidewater", self.folder / "source"
        self.no_history = f"this checkout has no history, from which to build release {commit}"

    def prepare(self) -> bool:
        """Returns whether the binary and the source are there. In a shallow clone, or in plain files, they cannot be made."""
        self.folder.mkdir(parents=True, exist_ok=True)
        with open(self.folder / "lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not self.source.exists():
                if not self.is_in_history():
                    return False
                draft = self.folder / "source.new"
                draft.mkdir(exist_ok=True)
                archive = subprocess.check_output(["git", "archive", self.commit], cwd=ROOT)
                subprocess.run(["tar", "-x"], input=archive, cwd=draft, check=True)
                draft.rename(self.source)
            if not self.binary.exists():
                build = self.folder / "build"
                command = ["cargo", "build", "--release", "--locked", "--package", "tidewater-cli", "--target-dir", build]
                subprocess.run(command, cwd=self.source, env=os.environ | {"CARGO_PROFILE_RELEASE_DEBUG": "false"}, check=True)
                (build / "release/tidewater").rename(self.binary)
                shutil.rmtree(build)
        return True

    def is_in_history(self) -> bool:
        find = ["git", "cat-file", "-e", self.commit + "^{commit}"]
        return bool(shutil.which("git")) and subprocess.run(find, cwd=ROOT, capture_output=True, check=False).returncode == 0


FIRST, SECOND, THIRD = RELEASES = [Release("7a560f1"), Release("8d25f939"), Release("16955706")]  # 0.1.0, 0.2.0 and 0.3.0

if __name__ == "__main__":
    for release, is_built in zip(RELEASES, ThreadPoolExecutor().map(Release.prepare, RELEASES)):
        print(release.binary if is_built else f"SKIPPED  upgrades in mid-job, because {release.no_history}")
