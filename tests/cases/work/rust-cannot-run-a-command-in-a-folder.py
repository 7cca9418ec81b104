#!/usr/bin/env python3
# Expected to fail.
"""`fork`, `execve` and pipes must work. In a program from `tidewater build`, `Command` fails if it is given a folder, a PATH or no variables.

Rust's library then forks, and awaits the child's error on a pair of SOCK_SEQPACKET sockets. `socketpair` in
crates/worker/src/thread/linux/socket_pairs.rs refuses those, with a notice about sockets, of which the program has none. No fault.
CONTROL=1 runs plain commands."""
import os
import shutil
import subprocess
from pathlib import Path

from rig import BIN, SCRATCH, Cluster, cannot_tell, verdict

ARGUMENTS, WANTED = ["plain"] if os.environ.get("CONTROL") else [], "ran\n" * 3

crate = SCRATCH / "crate"
(crate / "src").mkdir(parents=True)
(crate / "Cargo.toml").write_text('[package]\nname = "runs-a-command"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n')
shutil.copy(Path(__file__).with_name("runs-a-command.rs"), crate / "src/main.rs")
program = subprocess.check_output([BIN, "build", "--quiet"], cwd=crate, text=True).strip()
if subprocess.check_output([program, *ARGUMENTS], text=True) != WANTED:
    cannot_tell("it fails natively too")
with Cluster(nodes=2) as cluster:
    status, out, err = cluster.call("run", "--with", "echo", program, "--", *ARGUMENTS)
verdict((status, out) == (0, WANTED), f"status {status}, the output {out!r}, and {err[-200:]!r}")
