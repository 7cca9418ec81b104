"""Builds the audit's programs, starts a cluster, records load under faults, and checks the record."""
import argparse, subprocess, sys, threading, time
from pathlib import Path

import check, faults
from cluster import Cluster
from record import Client, record

HERE = Path(__file__).resolve().parent


def build(name, folder, compiler=("gcc",)):
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run([*compiler, "-O2", "-fPIE", "-static-pie", "-I", HERE / "../../crates/sdk/include",
                    HERE / f"{name}.c", "-o", folder / name], check=True)
    return folder / name


def wait_until_up(client, nodes):
    for _ in range(120):
        if sum(n["state"] == "up" for n in client.listing("nodes")) >= nodes:
            return
        time.sleep(0.5)
    sys.exit("the cluster did not come up")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=HERE / "../../target/release/tidewater")
    parser.add_argument("--folder", type=Path, required=True, help="a new folder, for the cluster and the record")
    for name, default in dict(seconds=300, seed=1, heads=3, nodes=4, port=12000).items():
        parser.add_argument("--" + name, type=int, default=default)
    a = parser.parse_args()
    a.folder = a.folder.resolve()
    ledger = build("ledger", a.folder)
    with Cluster(a.binary, a.folder / "cluster", a.port, a.nodes, a.heads) as cluster:
        client = Client(a.binary, cluster.config, a.folder / "record")
        wait_until_up(client, a.nodes)
        injector = threading.Thread(target=faults.inject, args=(cluster, client, a.seconds - 10, a.seed))
        injector.start()
        record(client, ledger, a.seconds, 60, 120, a.seed)
        injector.join()
    sys.exit(check.main(a.folder / "record", True))
