"""Finds the files and folders that a rule's command names. Rules often leave a script, a table or an index undeclared."""

import contextlib
import glob
import os
import re
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from expansion import expanded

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
# A folder that is named only in one of these is not read.
MESSAGE = re.compile(r"\becho\s[^;&|\n$`<>()]*(?=[;&\n]|$)")
APPENDED = re.compile(r"""(?:>>|\btee\s+(?:-a|--append)\s)\s*["']?([^\s"'`<>|;&()]+)""")
REPLACED = re.compile(r"""(?<!>)>\s*["']?([^\s"'`<>|;&()]+)""")
# A folder of up to this size is sent at once, which spares a second start.
SMALL_FOLDER_BYTES = 4 << 20


def words_of(command: str) -> set[str]:
    words = expanded(THIS_FOLDER.sub(r"\1", command))
    return (pieces_of(command) | words | {word.partition("=")[2] for word in words}) - {"", os.getcwd(), os.environ.get("PWD", "")}


def pieces_of(command: str) -> set[str]:
    """A path may lie inside a word, such as a script in quotes."""
    return set(re.findall(r"[^\s\"'`=<>|;&(),]+", AFTER_COMPUTED.sub(" $_/", THIS_FOLDER.sub(r"\1", command))))


def named_paths(command: str, inputs: list[str]) -> list[str]:
    words, unquoted = words_of(MKDIR.sub("", command)), QUOTED.sub("_", command)
    read = words_of(MESSAGE.sub(" ", MKDIR.sub("", command)))
    words = {word for word in words if word in read or not os.path.isdir(word)}
    patterns = [word for word in words if re.search(r"[*?[]", word) and (word.strip("*?./") or word in pieces_of(unquoted))]
    patterns += [f"{glob.escape(word)}.*" for word in words if os.path.basename(word) and (os.path.dirname(word) or os.path.isfile(word))]
    patterns += ["*", ".*"] if WALK_OF_THIS_FOLDER.search(TAR_ELSEWHERE.sub("", unquoted)) else []
    paths = words | ({path for pattern in patterns for path in glob.glob(pattern)} - {".git"})
    paths |= expanded(THIS_FOLDER.sub(r"\1", MESSAGE.sub(" ", MKDIR.sub("", command))), matches_patterns=True)
    return [part for path in paths if is_the_workflows(path, inputs) for part in readable_parts(path)]


def appended_files(command: str) -> set[str]:
    """Those in the workflow's folder to which the command only adds. A link would be a copy in the job, apart from its target."""
    appended, replaced = ({os.path.normpath(it) for it in pattern.findall(THIS_FOLDER.sub(r"\1", command))} for pattern in (APPENDED, REPLACED))
    return {path for path in appended - replaced if is_inside(path) and not os.path.islink(path)}


def is_inside(path: str) -> bool:
    return not os.path.isabs(path) and ".." not in Path(path).parts


def bulky_parts(command: str, paths: set[str]) -> set[str]:
    """Those of `paths` that are a large folder which the command names, or lie in one, or are a large namesake. It may read none of them."""
    words = words_of(command)
    bulky = {path for path in namesakes(words, paths) if is_inside(path) and is_bulky([path])}
    for folder in {Path(word) for word in words | paths if is_inside(word) and os.path.isdir(word)} - {Path()}:
        parts = {path for path in paths if Path(path).is_relative_to(folder) and not (path in words and os.path.isfile(path))}
        if is_bulky(parts):
            bulky |= parts
    return bulky


def is_bulky(paths: Iterable[str]) -> bool:
    files = dict(files_in(paths))
    return sum(it.st_size for it in files.values()) > SMALL_FOLDER_BYTES or not all(map(str.isprintable, files))


def namesakes(words: set[str], paths: set[str]) -> set[str]:
    """Those that go only as `ref.fa.fai` goes with `ref.fa`."""
    return {path for path in paths - words if any(path[: dot.start()] in words for dot in re.finditer(r"(?<!/)\.", path))}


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


def files_in(paths: Iterable[str]) -> Iterator[tuple[str, os.stat_result]]:
    for path in paths:
        inner = (os.path.join(folder, name) for folder, _, names in os.walk(path) for name in names)
        for file in inner if os.path.isdir(path) else [path]:
            with contextlib.suppress(OSError):
                yield file, os.stat(file)


def versions(paths: Iterable[str]) -> dict[str, int]:
    """When each file was last changed."""
    return {file: about.st_ctime_ns for file, about in files_in(paths)}
