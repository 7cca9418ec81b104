#!/usr/bin/env python3
"""A job starts in any working folder, at a small cost beside a terabyte or a crowd of files, and no odd name there passes for absent."""
import os
import tempfile

from client_rig import PROJECT, native, write
from rig import SCRATCH, Cluster, verdict

HOME = SCRATCH / "home"
write({".netrc": "password hunter2\n", ".ssh/known_name": "", "notes": "mine\n"}, HOME)
os.environ |= {"HOME": str(HOME), "XDG_CACHE_HOME": str(SCRATCH / "cache")}
write({"a": "a\n", "odd/plain": "", **{f"crowd/{nth}": "" for nth in range(12_000)}})
(PROJECT / os.fsdecode(b"odd/caf\xe9")).write_text("")
os.mkfifo(PROJECT / "pipe")
with open(PROJECT / "terabyte", "wb") as file:
    file.truncate(1 << 40)
(SCRATCH / "alias").symlink_to(PROJECT)
wrong = {}


def check(script, cwd, fails_with=None, options=()):
    status, out, err = cluster.call("run", *options, "bash", "--", "-c", script, cwd=cwd, limit=120)
    if not (status and fails_with in err if fails_with else (status, out) == native("bash", "-c", script, cwd=cwd)):
        wrong[f"{script} in {cwd}"] = status, out[-200:], err[-300:]


def stored():
    return b"".join(it.read_bytes() for it in (cluster.folder / "head0").rglob("blobs/*") if it.is_file())


with Cluster(nodes=2, cpus=1) as cluster, tempfile.NamedTemporaryFile(dir="/tmp") as in_tmp:
    check("stat -c %s terabyte; cat a /job/a 2>/dev/null | head -n 1; pwd -P; echo ~", SCRATCH / "alias")
    if len(stored()) > 20 << 20 or b"11999" in stored():
        wrong["what was sent"] = len(stored())
    check("ls crowd | wc -l; [ -e crowd/7 ] && [ ! -e crowd/x ] && echo right", PROJECT)
    check("for name in odd/*; do cat $name; done; true", PROJECT, "UTF-8")
    check("[ -p pipe ]; true", PROJECT, "pipe")
    check("cat notes; ls -A; [ -s .netrc ] && echo there", HOME)
    check("cat .netrc; true", HOME, ".netrc", ["--input=."])
    check("pwd; ls -d usr/bin etc; echo x > /dev/null; head -c 4 usr/bin/env | wc -c", "/")
    check(f"pwd; ls {os.path.basename(in_tmp.name)}", "/tmp")
    check("touch /usr/made || exit 3", PROJECT, "Read-only")
    if b"password hunter2" in stored() or b"known_name" in stored():
        wrong["what is private"] = "was sent"
verdict(not wrong, f"these went wrong: {wrong}")
