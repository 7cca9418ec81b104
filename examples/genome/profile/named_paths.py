"""Finds the files and folders that a rule's command names. Rules often leave a script, a table or an index undeclared."""

import contextlib
import glob
import os
import re
import tempfile
from collections.abc import Iterable
from pathlib import Path

THIS_FOLDER = re.compile(r"""(?:\$PWD\b|\$\{PWD\}|\$\(pwd\)|`pwd`)("?)/""")
MKDIR = re.compile(r"\bmkdir\s[^;&|\n$`]*")
# A `*` in these is no pattern.
QUOTED = re.compile(r"""'[^']*'|"[^"]*"|\(\(.*?\)\)|\\.""")
# A `.` is more often where a command writes, which needs nothing shipped.
WALK_OF_THIS_FOLDER = re.compile(r"\b(?:find|tar|zip|ls|du|tree|grep\s+-\w*[rR]\w*)\s(?:[^;&|\n]*\s)?(?<!-C )\./?(?![^\s;&|)])")
# What follows a computed part is no path by itself.
AFTER_COMPUTED = re.compile(r"""[)`]"?/""")
# With `-C`, its `.` is that folder.
TAR_ELSEWHERE = re.compile(r"\btar\s(?:(?!\s\./?\s)[^;&|\n])*-C\s+(?!\./?\s)")
# A folder that is named only in a message, as the target of a copy or after a flag for output, is not read.
UNREAD = re.compile(r"\becho\s[^;&|\n$`<>()]*(?=[;&\n]|$)|(\b(?:cp|mv)\s[^;&|\n<>]*\s)[^\s;&|<>]+(?=\s*(?:[;&\n]|$))|\s--?o(?:ut(?:put)?(?:[-_]?dir)?)?[\s=]+[^\s;&|]+")


def words_of(command: str) -> set[str]:
    return set(re.findall(r"[^\s\"'`=<>|;&(),]+", AFTER_COMPUTED.sub(" $_/", THIS_FOLDER.sub(r"\1", command))))


def named_paths(command: str, inputs: list[str]) -> list[str]:
    words, unquoted = words_of(MKDIR.sub("", command)), QUOTED.sub("_", command)
    if not re.search(r"\s(?:-t|--target-directory)\b", command):
        read = words_of(UNREAD.sub(r"\1 ", MKDIR.sub("", command)))
        words = {word for word in words if word in read or not os.path.isdir(word)}
    patterns = [word for word in words if re.search(r"[*?[]", word) and (word.strip("*?./") or word in words_of(unquoted))]
    patterns += [f"{glob.escape(word)}.*" for word in words if os.path.basename(word) and (os.path.dirname(word) or os.path.isfile(word))]
    patterns += ["*", ".*"] if WALK_OF_THIS_FOLDER.search(TAR_ELSEWHERE.sub("", unquoted)) else []
    paths = words | ({path for pattern in patterns for path in glob.glob(pattern)} - {".git"})
    return [part for path in paths if is_the_workflows(path, inputs) for part in readable_parts(path)]


def is_the_workflows(path: str, inputs: list[str]) -> bool:
    """The job has its own devices and scratch folder, and `run` ships commands."""
    full = Path(os.path.abspath(path))
    if path.startswith(("/dev/", "/proc/", "/sys/")) or full.name == ".snakemake" or str(full) in ("/tmp", tempfile.gettempdir()):
        return False
    if os.path.isdir(path):
        return full.is_relative_to(Path.cwd()) or any(Path(os.path.abspath(it)).is_relative_to(full) for it in inputs)
    return not (os.path.isabs(path) and os.access(path, os.X_OK))


def readable_parts(path: str, outer: tuple[Path, ...] = ()) -> list[str]:
    """The path itself, or what is in it but for pipes, broken links and the like, which `run` would refuse."""
    if not os.access(path, os.R_OK):
        return []
    if not os.path.isdir(path):
        return [path] if os.path.isfile(path) else []
    real = Path(path).resolve()
    if real not in outer and not Path.cwd().is_relative_to(real):
        with contextlib.suppress(OSError):
            inner = [os.path.join(path, name) for name in os.listdir(path)]
            parts = [part for it in inner for part in readable_parts(it, (*outer, real))]
            return [path] if parts == inner else parts
    return []


def versions(paths: Iterable[str]) -> dict[str, int]:
    """When each file in the folders among these was last changed."""
    found = {}
    for file in (os.path.join(folder, name) for path in paths for folder, _, names in os.walk(path) for name in names):
        with contextlib.suppress(OSError):
            found[file] = os.stat(file).st_ctime_ns
    return found
