#!/usr/bin/env python3
"""While a job runs, what it does to its user's files looks to it as it would natively: the bytes, inodes, modes, times and errors."""
import os
import shutil
import subprocess

from as_job import PYTHON
from rig import SCRATCH, Cluster, verdict

PROGRAM = r"""
import errno, fcntl, mmap, os, sqlite3, zlib

def error(act, *words):
    try:
        act(*words)
    except OSError as refusal:
        return errno.errorcode[refusal.errno]

def facts(path):
    about = os.lstat(path)
    return oct(about.st_mode), about.st_nlink, about.st_mtime if about.st_mtime < 2e9 / 2 else "now"

inode, early = os.stat("a").st_ino, open("a", "rb", 0)
with open("a", "a") as file:
    print("unwritten", facts("a"))
    file.write("more\n")
print("append", early.read(), os.stat("a").st_ino == inode == os.fstat(early.fileno()).st_ino, facts("a"))
os.link("b", "b2")
with open("b2", "r+") as file:
    fcntl.lockf(file, fcntl.LOCK_EX)
    file.write("X")
print("link", open("b").read(), facts("b"))
with open("c", "r+b") as file:
    os.unlink("c")
    with mmap.mmap(file.fileno(), 0) as shared:
        shared[:1] = b"Y"
    print("unlinked", file.read(), os.path.exists("c"))
os.truncate("d", 1)
os.chmod("e", 0o600)
os.utime("f", (5, 5))
print("attributes", open("d").read(), facts("e"), facts("f"))
inode = os.stat("tree").st_ino
os.chdir("tree/deep")
os.rename("../../tree", "../../moved")
print("folder", os.getcwd().split("/")[-2:], open("g").read(), os.readlink("../link"), facts(".."), os.stat("..").st_ino == inode)
os.chdir("../..")
os.mkdir("tree")
print("remade", os.listdir("tree"), error(os.rmdir, "moved"), error(os.rename, "tree", "moved"), error(os.rename, "e", "tree"), error(os.unlink, "empty"))
os.rename("tree", "empty")
os.replace("e", "f")
print("replaced", open("f").read(), error(open, "e"), error(open, "f/x"), error(open, "f", "x"), error(os.mkdir, "d"))
with open("large", "r+b") as file:
    file.seek(39 << 20)
    file.write(b"Z")
print("large", zlib.crc32(open("large", "rb").read()))
with sqlite3.connect("db") as db:
    db.execute("insert into t values (2)")
print("sqlite", sqlite3.connect("db").execute("select * from t").fetchall())
print(sorted(os.listdir()), os.path.samefile("../" + os.path.basename(os.getcwd()), "."))
"""
MAKE = """mkdir -p tree/deep empty; for name in a b c d e f tree/deep/g; do echo $name > $name; done; ln -s deep/g tree/link
seq 6000000 > large; "$0" -c 'import sqlite3; sqlite3.connect("db").executescript("create table t(x); insert into t values (1)")'
touch -d @1000 * tree/deep"""
work = SCRATCH / "work"


def prepare():
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir()
    subprocess.run(["bash", "-ec", MAKE, PYTHON], cwd=work, check=True)


os.environ["XDG_CACHE_HOME"] = str(SCRATCH / "cache")
prepare()
wanted = subprocess.run([PYTHON, "-c", PROGRAM], cwd=work, check=True, capture_output=True, text=True).stdout.splitlines()
with Cluster(nodes=2, cpus=1) as cluster:
    for options in ([], ["--input=."]):
        prepare()
        status, out, err = cluster.call("run", *options, PYTHON, "--", "-c", PROGRAM, cwd=work, limit=200)
        if (status, out.splitlines()) != (0, wanted):
            verdict(False, f"with {options} it gave status {status}, and {[it for it in out.splitlines() if it not in wanted]} for {[it for it in wanted if it not in out]}: {err[-400:]!r}")
verdict(True, f"{len(wanted)} lines were as natively, with files that came late and ahead")
