#!/usr/bin/env python3
"""Three threads send a server 300 requests that hold a fourth's Sender. It ends after 150, of which a helper answers 50 some seconds later.
The fourth must get every answer and then see the channel disconnected, even if its node crashes.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "forwarded"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("forwarded.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "forwarded"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach(program)
    until(lambda: "started" in cluster.call("logs", job)[2], 60)
    for first in cluster.listing("threads", job)[:1]:
        cluster.kill(first["node"])
    status, out = cluster.call("wait", job, limit=150)[0], cluster.call("logs", job)[1]
    verdict((status, out) == (0, "50100\n"), f"it printed {out!r}, and ended with status {status} (None is a hang)")
