#!/usr/bin/env python3
"""Children send their numbers on one channel, and each is joined before the next starts. As with std's channels the numbers must
come in that order, also if the parent's node crashes before it reads them.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "in-turn"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("in-turn.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "in-turn"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

want = f"{list(range(13))}\n"
with Cluster(nodes=3, cpus=1) as cluster:
    if cluster.call("run", program)[:2] != (0, want):
        cannot_tell("the order is wrong with no crash")
    for _ in range(3):
        job = cluster.detach(program)
        until(lambda: "joined" in cluster.call("logs", job)[2], 20)
        node = cluster.listing("threads", job)[0]["node"]
        cluster.kill(node)
        cluster.start(node)
        status, got = cluster.call("wait", job)[0], cluster.call("logs", job)[1]
        if (status, got) != (0, want):
            verdict(False, f"after a crash it printed {got.strip()}, and ended with status {status}")
    verdict(True, "the order was kept")
