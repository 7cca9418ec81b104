"""Says which files this interpreter needs for a job. It answers python.rs's `Question` with its `Needs`, in JSON.

The interpreter's own path, finders and parser are used, and none of the job's code is run. A machine may have gigabytes of packages, so
only those that may be imported go, each of them whole. A job asks for any other when it needs it.
"""

from __future__ import annotations

import os
import sys

LIBRARY = os.path.dirname(os.__file__)
PATH = [entry for entry in sys.path if entry not in ("", os.path.dirname(os.path.realpath(__file__)))]
# A module of the user's may have the name of one that is imported below.
sys.path[:] = [entry for entry in PATH if entry == LIBRARY or entry.endswith("lib-dynload")]

import ast
import contextlib
import functools
import importlib.machinery
import itertools
import json
import re
import site
import subprocess
import sysconfig
from collections.abc import Iterable, Iterator
from pathlib import Path

# No import of a package reaches these parts of it, and they import much else.
UNIMPORTED = {"__pycache__", "_examples", "conftest.py", "distutils", "setup.py", "test", "testing", "tests"}
SUFFIXES = tuple(importlib.machinery.all_suffixes())
DYNAMIC = ("import_module", "__import__", "find_spec", "run_module", "import_optional_dependency")
NAMED_IN_A_CALL = re.compile(rf"""(?:{"|".join(DYNAMIC)})\(\s*["'](\w+)""")
FUNCTION = re.compile(r"^([ \t]*)def .*\n(?:\1[ \t)].*\n|\n)*", re.MULTILINE)
# These hold no modules, but their `lib` and `bin` would pass for packages.
SYSTEM_FOLDERS = set(map(Path, ["/", "//", "/usr", "/usr/local", "/var"]))
METADATA_READERS = {"importlib", "importlib_metadata", "pkg_resources", "entrypoints"}
COMMAND_GROUPS = {"console_scripts", "gui_scripts"}
LONGEST_READ_BYTES = 16 << 20
SMALL_PACKAGE_BYTES = 1 << 20
DEEPEST_NAMESPACE = 3
START_PROBE = """
import os, site, sys
opened = []
sys.addaudithook(lambda event, words: event in ("open", "os.listdir") and isinstance(words[0], (str, bytes)) and opened.append(os.fsencode(words[0])))
site.main()
sys.stdout.flush()
sys.stdout.buffer.write(b"\\0".join([b"", *opened, b""]))
"""
# How sure an import is. One inside a function is a step less sure than its module, or most packages would bring all others.
# An unlikely package goes only if it is small.
CERTAIN, POSSIBLE, UNLIKELY = 2, 1, 0


def read(path: Path) -> str:
    """Empty if it cannot be read, which is reported if it is shipped."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        return file.read(LONGEST_READ_BYTES).decode("latin-1" if path.suffix == ".so" else "utf-8-sig", "replace").replace("\r", "").replace("\\\n", " ")
    return ""


@functools.lru_cache(None)
def listing(folder: Path) -> dict[str, list[Path]]:
    """What a folder holds, by the first word of each name."""
    found: dict[str, list[Path]] = {}
    with contextlib.suppress(OSError):
        for name in os.listdir(folder):
            found.setdefault(re.split(r"\W", name)[0], []).append(folder / name)
    return found


def entries(folder: Path) -> Iterator[Path]:
    return (path for paths in listing(folder).values() for path in paths)


def modules_of(path: Path) -> Iterator[Path]:
    if os.path.isfile(path):
        yield path
    for folder, inner, names in os.walk(path):
        inner[:] = [name for name in inner if name.isidentifier() and name not in UNIMPORTED]
        yield from (Path(folder, name) for name in names if name.endswith(SUFFIXES) and name not in UNIMPORTED and os.path.isfile(Path(folder, name)))


def candidates(name: str, folder: Path) -> Iterator[Path]:
    """The module's files and its package, which needs no `__init__.py`."""
    for path in listing(folder).get(name, []):
        if path.name[len(name) :] in ("", *SUFFIXES) and os.path.isdir(path) == (path.name == name) and any(modules_of(path)):
            yield path


def first_files(folder: Path, depth: int = 0) -> Iterator[Path]:
    """The file that each import from this folder would open first."""
    for name, paths in listing(folder).items():
        for path in paths if name.isidentifier() and name != "__pycache__" else []:
            if path.name[len(name) :] in SUFFIXES:
                yield path
            elif path.name == name and os.path.isfile(path / "__init__.py"):
                yield path / "__init__.py"
            elif path.name == name and depth < DEEPEST_NAMESPACE:
                yield from first_files(path, depth + 1)


def is_small(path: Path) -> bool:
    left = SMALL_PACKAGE_BYTES
    for file in filter(os.path.isfile, path.rglob("*") if path.is_dir() else [path]):
        left -= file.stat().st_size
        if left < 0:
            return False
    return True


def mentions(text: str) -> Iterator[str]:
    """What a text may import, even from within a shell's quotes."""
    text = "\n".join(line for line in text.split("\n") if "import" in line)
    for source, names in re.findall(r"""(?:^|[;:"']|-c )[ \t]*(?:from[ \t]+(\w+)[\w.]*[ \t]+import|import[ \t]+([\w., \t]+))""", text, re.MULTILINE):
        yield from re.findall(r"(?:^|,)\s*(\w+)", source or names)


def names_in_binary(text: str) -> set[tuple[str, str]]:
    """The strings that could be modules' names, each split at its first dot."""
    return set(re.findall(r"\0([A-Za-z_]\w{2,})(\.[\w.]+)?(?=\0)", text, re.ASCII))


def last_name(node: ast.AST) -> str:
    return getattr(node, "attr", getattr(node, "id", ""))


def is_false_on_import(test: ast.AST) -> bool:
    is_main = isinstance(test, ast.Compare) and isinstance(test.ops[0], ast.Eq) and getattr(test.comparators[0], "value", None) == "__main__"
    return is_main or last_name(test) == "TYPE_CHECKING"


def imports(text: str) -> Iterator[tuple[str, bool]]:
    """Each top-level module that a source imports, and whether only a function does."""
    try:
        unread: list[tuple[ast.AST, bool]] = [(ast.parse(text), False)]
    except (SyntaxError, ValueError, RecursionError):
        yield from ((name, False) for name in mentions(text))
        return
    while unread:
        node, is_deferred = unread.pop()
        inner: Iterable[ast.AST] = ast.iter_child_nodes(node)
        names: list[object] = []
        if isinstance(node, ast.Import):
            names = [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom) and not node.level:
            names = [node.module]
        elif isinstance(node, ast.Call) and last_name(node.func) in DYNAMIC:
            names = [getattr(argument, "value", None) for argument in node.args[:1]]
        elif isinstance(node, ast.If) and is_false_on_import(node.test):
            inner = node.orelse
        yield from ((name.partition(".")[0], is_deferred) for name in names if isinstance(name, str))
        is_deferred |= isinstance(node, (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda))
        unread += [(child, is_deferred) for child in inner]


def plugins_of(metadata: Path) -> Iterator[tuple[str, str]]:
    """The group and the top-level module of each of a package's entry points."""
    for group, lines in re.findall(r"^\[(.+)\]((?:\n(?!\[).*)*)", read(metadata / "entry_points.txt"), re.MULTILINE):
        if group not in COMMAND_GROUPS:
            yield from ((group, name) for name in re.findall(r"=\s*(\w+)", lines))


def folders_named(text: str, folder: Path) -> set[Path]:
    """The folders that a source in `folder` may build from its strings."""
    names = {"."}
    for line in text.split("\n"):
        strings = re.findall(r"""(?:["'}]|%s)([\w./-]+)(?=["'])""", line)
        names.update(strings, (string.lstrip("/") for string in [*strings, "/".join(strings)]))
    starts = [folder, folder / "..", Path()]
    ups = [*map(int, re.findall(r"\.parents\[(\d)\]", text)), *(len(re.findall(r"\.parent\b|dirname\(", line)) - 1 for line in text.split("\n"))]
    starts += [folder / ("../" * count) for count in set(ups)]
    return set(filter(os.path.isdir, {Path(os.path.normpath(start / name)) for start in starts for name in names} - SYSTEM_FOLDERS))


class Search:
    def __init__(self, python_path: str) -> None:
        given = [entry or "." for entry in python_path.split(":")] if python_path else []
        spellings = {os.path.abspath(entry): entry for entry in given}
        self.library = list(map(Path, sys.path))
        self.path = [Path(spellings.get(entry, entry)) for entry in dict.fromkeys([*spellings, *PATH]) if entry not in sys.path]
        self.shipped = {*self.library, *filter(os.path.isfile, self.path)}
        self.levels: dict[str, int] = {}
        self.own: set[tuple[Path, Path]] = set()
        self.unread: list[tuple[Path, Path]] = []
        self.own_names: set[str] = set()
        self.own_folders: set[Path] = set()
        self.plugins: dict[str, set[str]] = {}
        self.metadata: dict[str, list[Path]] = {}
        for path in (path for folder in self.path for path in entries(folder)):
            if path.suffix == ".pth" and os.path.isfile(path) and path.parent.name.endswith("-packages"):
                self.shipped.add(path)
            elif path.suffix in (".dist-info", ".egg-info"):
                for name in set(re.findall(r"^\w+", f"{path.name.lower()}\n{read(path / 'top_level.txt') or read(path / 'RECORD')}", re.MULTILINE)):
                    self.metadata.setdefault(name, []).append(path)
                for group, name in plugins_of(path):
                    self.plugins.setdefault(group, set()).add(name)
        self.named_group = re.compile(f"""["']({"|".join(map(re.escape, self.plugins)) or "(?!)"})["']""")
        # Finders that were installed may import their own packages.
        sys.path += [entry for entry in PATH if entry not in spellings]

    def locate(self, name: str) -> list[Path]:
        """Every installed module of this name, so that the job chooses among them as it would here."""
        found = [path for folder in self.path for path in candidates(name, folder)]
        for finder in sys.meta_path:
            if not getattr(finder, "__module__", "").startswith("_frozen_importlib"):
                with contextlib.suppress(Exception):
                    spec = finder.find_spec(name, None)
                    if spec:
                        found += map(Path, filter(os.path.exists, spec.submodule_search_locations or [spec.origin or ""]))
        return found

    def add_installed(self, names: Iterable[str]) -> None:
        wanted = {name for name in names if self.is_news(name, CERTAIN)}
        self.levels.update(dict.fromkeys(wanted, CERTAIN))
        while wanted:
            level, name = max((self.levels[name], name) for name in wanted)
            wanted.remove(name)
            found = self.locate(name)
            if level > UNLIKELY or all(map(is_small, found)):
                self.shipped.update(found)
                of_modules = (self.needs_of(file, level) for path in found for file in modules_of(path))
                for need, doubt in itertools.chain(self.add_metadata(name), *of_modules):
                    if self.is_news(need, level - doubt):
                        self.levels[need] = max(level - doubt, UNLIKELY)
                        wanted.add(need)

    def is_news(self, name: str, level: int) -> bool:
        """Whether it is installed, and has not been wanted as surely before."""
        if name not in self.levels:
            self.levels[name] = -1 if name.isidentifier() and self.locate(name) else CERTAIN
        return self.levels[name] < max(level, UNLIKELY)

    def add_metadata(self, name: str) -> Iterator[tuple[str, int]]:
        """Ships what was installed with a package, such as a wheel's libraries, and yields what it requires."""
        for path in self.metadata.get(name, []):
            beside = {path.parent / top for top in re.findall(r"^(\w+\.[\w.]+)/", read(path / "RECORD"), re.MULTILINE)}
            self.shipped.update(filter(os.path.exists, [path, path.with_name(f"{name}.libs"), *beside]))
            for need in re.findall(r"^Requires-Dist: ([\w-]+)(?!.*extra)", read(path / "METADATA"), re.MULTILINE):
                yield need.lower().replace("-", "_"), 1

    def plugins_named(self, text: str) -> set[str]:
        return {name for group in self.named_group.findall(text) for name in self.plugins[group]}

    def needs_of(self, file: Path, level: int) -> Iterator[tuple[str, int]]:
        """What a module may import, each with the steps by which that is less sure than the module itself."""
        text = read(file)
        if file.suffix == ".so":
            yield from ((name, 1 if rest else 2) for name, rest in names_in_binary(text) if any(name in listing(it) for it in self.path))
            return

        def has_news(part: str, level: int) -> bool:
            return any(self.is_news(name, level) for name in (*mentions(part), *NAMED_IN_A_CALL.findall(part)))

        yield from ((name, 1) for name in self.plugins_named(text))
        # Parsing is slow, and most modules import nothing new.
        if has_news(text, level) and (has_news(text, level - 1) or has_news(FUNCTION.sub("", text), level)):
            yield from imports(text)

    def add_own_file(self, file: Path, folder: Path) -> None:
        if (file, folder) not in self.own:
            self.own.add((file, folder))
            self.unread.append((file, folder))

    def read_own_file(self, file: Path, folder: Path) -> None:
        if file.suffix == ".so":
            self.add_own_names({name for name, _ in names_in_binary(read(file))}, [folder])
        else:
            self.add_own_text(read(file), folder)

    def add_own_text(self, text: str, folder: Path) -> None:
        """The user's code finds modules in `folder` too. Any that it may import goes."""
        names, folders = {*mentions(text), *(name for name, _ in imports(text))}, [folder]
        names.update(re.findall(r"""[\s"']-[bBEIOqsSu]*m[\s"',]*(\w+)""", f" {text}"))
        strings = set(re.findall(r"""["']([\w./-]+)["']""", text))
        if "sys.path" in text:
            folders += folders_named(text, folder) - {*self.path, *self.library}
        self.own_names.update(filter(str.isidentifier, names))
        self.own_folders.update(folders)
        self.add_installed(self.plugins_named(text))
        if any(call in text for call in DYNAMIC):
            guesses = {string.partition(".")[0] for string in strings}
            guesses |= {re.split(r"\W", str(path.relative_to(folder)))[0] for path in first_files(folder, DEEPEST_NAMESPACE)}
            self.add_own_names(set(filter(str.isidentifier, guesses)), folders, are_guesses=True)
        self.add_own_names(set(filter(str.isidentifier, names)), folders)

    def add_own_names(self, names: set[str], folders: list[Path], are_guesses: bool = False) -> None:
        self.add_installed(names)
        for folder in folders:
            self.add_from(folder, names, are_guesses)

    def add_from(self, folder: Path, names: set[str], are_guesses: bool) -> None:
        for path in (path for name in names for path in candidates(name, folder)):
            may_be_results = are_guesses and path not in self.shipped and not os.path.isfile(path / "__init__.py")
            self.shipped.update(modules_of(path) if may_be_results else [path])
            for file in modules_of(path):
                self.add_own_file(file, folder)

    def read_all_own(self) -> None:
        while True:
            while self.unread:
                self.read_own_file(*self.unread.pop())
            # A process has one path, so any module may import from a folder that another has put on it.
            for folder in self.own_folders:
                self.add_from(folder, {name for name in listing(folder) if self.may_be_imported(name, folder)}, are_guesses=True)
            if not self.unread:
                return

    def may_be_imported(self, name: str, folder: Path) -> bool:
        """Installed packages mention `tests` and `examples`, and do not mean the user's."""
        is_module = not os.path.isdir(folder / name) or os.path.isfile(folder / name / "__init__.py")
        return name in self.own_names or (name in self.levels and is_module and not {name, f"{name}.py"} & UNIMPORTED)

    def add_all_metadata(self) -> None:
        """Whoever lists packages or their entry points finds them all."""
        if METADATA_READERS & self.levels.keys():
            for path in {path for paths in self.metadata.values() for path in paths} - self.shipped:
                modules = "top_level.txt" if read(path / "top_level.txt").strip() else "RECORD"
                files = [path, *(path / name for name in ("METADATA", "PKG-INFO", "entry_points.txt", modules))]
                self.shipped.update(file for file in files if os.path.isfile(file) and os.access(file, os.R_OK))

    def add_time_zones(self) -> None:
        """These modules read the system's, and dateutil takes a zone that it cannot find for none."""
        if "zoneinfo" in self.levels or any(path.name in ("dateutil", "pytz") for path in self.shipped):
            folder = (sysconfig.get_config_var("TZPATH") or "/usr/share/zoneinfo").split(":")[0]
            self.shipped.update(path for path in entries(Path(folder)) if path.name not in ("localtime", "posix", "right") and path.exists())

    def add_loaded(self) -> None:
        """Ships what `.pth` files, `sitecustomize` and finders have imported here, as they will in the job."""
        for name, module in list(sys.modules.items()):
            if "." not in name and vars(module or object).get("__file__"):
                self.shipped.update(path for folder in self.path for path in candidates(name, folder))


def read_at_start() -> list[Path]:
    """What `.pth` files and `sitecustomize` open, as they will in the job. A Python before 3.8 cannot tell."""
    probe = subprocess.run([sys.executable, "-B", "-S", "-c", START_PROBE], cwd=os.path.dirname(__file__), stdin=subprocess.DEVNULL, capture_output=True, check=False)
    return [Path(os.fsdecode(path)) for path in probe.stdout.split(b"\0")[1:-1] if path.startswith(b"/")]


def answer(script: str | None, sources: list[str], stdin: str | None, arguments: list[str], python_path: str) -> dict[str, object]:
    search = Search(python_path)
    search.add_installed(["sitecustomize", "usercustomize"])
    search.shipped.update(filter(os.path.isfile, [Path(sys.prefix, "pyvenv.cfg")]))
    for text in " ".join(arguments), read(Path(stdin or os.devnull)):
        search.add_own_text(text, Path())
    if script:
        search.own_folders.clear()
    for file in map(Path, sources):
        search.add_own_file(file, (file.resolve() if file.is_absolute() else file).parent)
    if script:
        main = Path(script)
        search.shipped.add(main)
        folder = main if main.is_dir() else (main.resolve() if main.is_symlink() else main).parent
        for file in modules_of(main):
            search.add_own_file(file, folder)
    search.read_all_own()
    search.add_all_metadata()
    search.add_loaded()
    search.add_time_zones()
    # Python reads a lone module's compiled form in its place.
    search.shipped.update([path for file in search.shipped if file.suffix == ".py" for path in listing(file.parent / "__pycache__").get(file.stem, [])])
    caches = {file.parent / "__pycache__" for file in search.shipped if file.suffix == ".py"}
    # An import looks into a namespace package even if it takes nothing from there.
    tops = [path for folder in search.path for path in entries(folder)]
    namespaces = [path for path in tops if path.name.isidentifier() and os.path.isdir(path) and not os.path.isfile(path / "__init__.py")]
    probed = {*read_at_start(), *namespaces, *search.path, *search.own_folders, *caches, *map(Path, [*site.getsitepackages(), site.getusersitepackages()])}
    return {"shipped": sorted(map(str, search.shipped)), "probed": sorted(map(str, probed))}


print("\n" + json.dumps(answer(**json.load(sys.stdin.buffer))))
