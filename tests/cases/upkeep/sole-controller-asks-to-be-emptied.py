#!/usr/bin/env python3
"""A controller can be reached by any address, and a single one is the only keeper of the catalog and of output (OPERATIONS).

Trigger: the config lists three addresses for a single controller, and the last node is stopped and forgotten. Its jobs must still be served.

With CONTROL=1 the config lists two addresses."""
import os

from rig import Cluster, missed, until, verdict

cluster = Cluster(nodes=1)
cluster.commands["node0"].append("--single-machine")
with cluster:
    hosts = ["127.0.0.1", "localhost", "127.0.0.2"][:2 if os.environ.get("CONTROL") else 3]
    config = cluster.folder / "several.toml"
    config.write_bytes(cluster.certs("config", *(f"https://{host}:{cluster.port + 1}" for host in hosts)))
    job = cluster.detach("echo", "--", "a result", config=config)
    until(lambda: cluster.call("wait", job, config=config)[0] == 0, 120) or missed("the job did not succeed")
    cluster.running["node0"].terminate()
    cluster.running.pop("node0").wait()
    until(lambda: cluster.call("forget", "node0")[0] == 0, 120) or missed("the node was not forgotten")
    _, out, err = cluster.call("logs", job, config=config)
    verdict(out == "a result\n", f"logs said {(out + err).strip()[:250]!r}")
