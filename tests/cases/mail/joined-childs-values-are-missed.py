#!/usr/bin/env python3
"""A parent joins its children, and then counts what they sent with `try_iter`. As with std's channels it must get every value,
whether the values are large, or its node crashes before the joins.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "joined"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("joined.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "joined"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=3, cpus=1) as cluster:
    wrong = []
    for name, children, count, size, pause_s in [("control", 6, 5000, 8, 0), ("large values", 6, 1, 20_000_000, 0), ("a crash", 6, 5000, 8, 3)]:
        job = cluster.detach(program, "--", children, count, size, pause_s)
        if name == "a crash":
            until(lambda: "started" in cluster.call("logs", job)[2], 20)
            time.sleep(1)
            cluster.kill(cluster.listing("threads", job)[0]["node"])
        status, out = cluster.call("wait", job, limit=40)[0], cluster.call("logs", job)[1].strip()
        print(f"{name}: status {status}, {out} of {children * count} values")
        if (status, out) != (0, str(children * count)):
            wrong.append(f"with {name} it counted {out} of {children * count}, and ended with status {status}")
    verdict(not wrong, "; ".join(wrong) or "every value of a joined child was there")
