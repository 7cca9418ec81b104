"""Remembers the undeclared files that a step has made, such as an index, so that its next run may replace them."""

import contextlib
import hashlib
import json
import os
from collections.abc import Iterable
from pathlib import Path


class ByProducts:
    def __init__(self, rule: str, products: list[str]) -> None:
        self.record = Path(".snakemake/by-products", hashlib.sha256(json.dumps([rule, products]).encode()).hexdigest())

    def unchanged(self) -> set[str]:
        """Those that are still as the step left them."""
        with contextlib.suppress(OSError, ValueError):
            return {path for path, it in json.loads(self.record.read_text()).items() if it and it == version(path)}
        return set()

    def remember(self, paths: Iterable[str]) -> None:
        if versions := {path: it for path in paths if (it := version(path))}:
            self.record.parent.mkdir(exist_ok=True)
            self.record.write_text(json.dumps(versions))


def version(path: str) -> list[int]:
    """Empty unless it is an ordinary file."""
    if os.path.islink(path) or not os.path.isfile(path):
        return []
    about = os.stat(path)
    return [about.st_size, about.st_mtime_ns]
