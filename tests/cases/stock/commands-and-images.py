#!/usr/bin/env python3
"""`run` finds commands, interpreters and libraries, `--with` and `--image` ship more, and nothing is uploaded twice."""
import os
from collections.abc import Callable

from stock_rig import SCRATCH, Cluster, expect, gcc, native, verdict


def script(name: str, text: str) -> str:
    (SCRATCH / name).write_text(text)
    (SCRATCH / name).chmod(0o755)
    return name


def stored_bytes() -> int:
    return sum(file.stat().st_size for file in (cluster.folder / "head0").rglob("blobs/*") if file.is_file())


def expect_detached(words: list[object], status: int, err: str, before_start: Callable[[], None] = lambda: None) -> None:
    for node in cluster.nodes:
        cluster.call("drain", node)
    job = cluster.detach("--queue", *words)
    before_start()
    for node in cluster.nodes:
        cluster.call("undrain", node)
    found, _, why = cluster.call("wait", job)
    why += cluster.call("logs", job)[2]
    if found != status or err not in why:
        verdict(False, f"a detached run of {words} gave {found} and {why!r}")


env = SCRATCH / "env"
gcc("plugin.c", "env/lib/libplugin.so.1.0", "-shared")
(env / "lib/libplugin.so").symlink_to("libplugin.so.1.0")
(env / "lib64").symlink_to("lib")
(env / "loop").symlink_to("loop")
(env / "share/empty").mkdir(parents=True)
for nth in range(100):
    (env / f"share/{nth}").write_text(f"{nth}\n" * nth)
tool = gcc("uses-plugin.c", "env/bin/tool", "-Lenv/lib", "-lplugin", "-Wl,-rpath,$ORIGIN/../lib64")
plain = gcc("uses-plugin.c", "plain", "-Lenv/lib", "-lplugin")

with Cluster(nodes=2, cpus=1) as cluster:
    expect(cluster, ["-n", 2, "echo", "--", "a  b"], 0, "a  b\n" * 2)
    before = stored_bytes()
    expect(cluster, ["false"], 1, err="status 1")
    if not 0 < stored_bytes() - before < 200 << 10 < before:
        verdict(False, f"a second program with the same libraries took {stored_bytes() - before} bytes, after {before}")

    expect(cluster, [script("a.sh", '#!/bin/sh -e\necho "$1" $TIDEWATER_RANK\nexit 3\n'), "--", "x y"], 3, "x y 0\n", "status 3")
    expect(cluster, [script("b.pl", "#!/usr/bin/env perl\nprint 6 * 7;\n")], 0, "42")
    expect(cluster, ["--with", "seq", script("c.sh", "#!/bin/bash\nexec seq 2\n")], 0, "1\n2\n")
    expect_detached(["env", "--", "tac", "/dev/null"], 125, "--with")
    expect(cluster, ["env", "--", "seq", 2], 0, "1\n2\n")
    expect(cluster, ["env", "--", "no-such-command"], 127, err="No such file")

    expect(cluster, [tool], 0, native(tool))
    expect(cluster, ["--image", "env", "tool"], 0, native(tool))
    expect(cluster, ["--image", "env", "env", "--", "tool"], 0, native(tool))
    for command in (
        ["cat", env / "lib64/../share/7", env / "share/99"],
        ["ls", "-RF", env],
        ["readlink", "-f", env / "lib64/libplugin.so"],
        ["stat", "-c", "%A %s %Y", env / "share/7", tool],
    ):
        expect(cluster, ["--image", "env", command[0], "--", *command[1:]], 0, native("env", "LC_ALL=C", *command))
    expect(cluster, ["--image", "env", "cat", "--", env / "loop"], 1, err="Too many levels of symbolic links")
    expect(cluster, ["sh", "--", "-c", "cat /etc/ho$(echo s)ts"], 0, "127.0.0.1\tlocalhost\n127.0.1.1\ttidewater\n")
    # The nodes' machine has this file, but the user did not when the job was submitted.
    expect_detached(["cat", "--", SCRATCH / "nodes-own"], 1, "No such file", before_start=(SCRATCH / "nodes-own").touch)

    expect(cluster, [tool, "--", "crash"], 139, err=f"main in {tool}")
    expect(cluster, [plain], 125, err="it needs libplugin.so")
    os.environ["LD_LIBRARY_PATH"] = "env/lib"
    expect(cluster, [plain], 0, native(plain))
verdict(True, "every command ran as it does natively")
