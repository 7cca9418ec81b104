"""What these cases share: a working folder, a home, and a way to compare folders."""
import hashlib
import os
import stat

from rig import SCRATCH

HOME = SCRATCH / "home"
WORK = HOME / "work"
WORK.mkdir(parents=True)
os.environ["HOME"] = str(HOME)
os.environ.pop("XDG_STATE_HOME", None)
os.umask(0o022)
# Any later time was read from a clock.
LAST_FIXED_TIME = 1_500_000_000


def write(files, folder=WORK):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def texts(folder=WORK):
    return {str(it.relative_to(folder)): it.read_text() for it in folder.rglob("*") if it.is_file()}


def walk(folder):
    for top, folders, files in os.walk(folder):
        for path in (os.path.join(top, name) for name in folders + files):
            yield os.path.relpath(path, folder), path, os.lstat(path)


def survey(folder):
    """Each name's kind, mode, time and contents."""
    found = {}
    for name, path, about in walk(folder):
        time = about.st_mtime_ns if about.st_mtime < LAST_FIXED_TIME else "now"
        if stat.S_ISLNK(about.st_mode):
            found[name] = os.readlink(path)
        elif stat.S_ISDIR(about.st_mode):
            found[name] = stat.filemode(about.st_mode), time
        else:
            with open(path, "rb") as file:
                found[name] = stat.filemode(about.st_mode), time, about.st_size, hashlib.file_digest(file, "sha256").hexdigest()[:12]
    return found


def fingerprint(folder):
    """It shows any change at all."""
    return {name: (about.st_ino, about.st_ctime_ns) for name, _, about in walk(folder)}


def differences(wanted, found):
    return {name: (wanted.get(name), found.get(name)) for name in wanted.keys() | found.keys() if wanted.get(name) != found.get(name)}
