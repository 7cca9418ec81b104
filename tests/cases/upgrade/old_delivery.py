"""Under 0.1.0, a checkpoint from the middle of a delivery reaches only the owner's disk, and the owner crashes. The other node begins
the delivery anew, which voids the first. The cluster is then upgraded, and the thread is restored from that checkpoint."""
import subprocess
import time
from pathlib import Path

import rig
from past_releases import FIRST
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

HERE, HOLD, NEW = Path(__file__).resolve().parent, SCRATCH / "hold", rig.BIN


def let_a_little_through(cluster):
    def stored_bytes():
        return sum(path.stat().st_size for path in (cluster.folder / "head0/output").glob("?" * 16))

    enough, deadline = stored_bytes() + (4 << 20), time.time() + 30
    HOLD.unlink(missing_ok=True)
    while stored_bytes() < enough and time.time() < deadline:
        time.sleep(0.002)
    HOLD.touch()


def check_old_delivery(*earlier_files, is_any_stored=True):
    FIRST.prepare() or rig.skip(FIRST.no_history)
    rig.BIN = FIRST.binary
    cluster, shim = Cluster(nodes=2), SCRATCH / "held-output.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-O2", HERE.parent / "promises/held-output.c", "-o", shim], check=True)
    for name, held in [("head0", "head0/output/"), ("node1", "chains/heap")]:
        cluster.env[name] = {"LD_PRELOAD": str(shim), "HOLD": str(HOLD), "HELD": held}
    disk_hold = HOLD if is_any_stored else SCRATCH / "disk-hold"
    cluster.env["node1"]["HOLD"] = str(disk_hold)
    source = (HERE / "results.c").read_text()
    # A delivery begins only once all that was printed is stored.
    (SCRATCH / "results.c").write_text(source if is_any_stored else source.replace('puts("on"), ', ""))
    with cluster:
        job = cluster.detach("--checkpoint-every", "2s", build(SCRATCH / "results.c"), "--", *earlier_files)
        until(lambda: "written" in cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
        cluster.call("move", job, "--to", "node0")
        if not is_any_stored:
            HOLD.touch()
        cancel = subprocess.Popen([rig.BIN, "cancel", job], env={"TIDEWATER_CONFIG": str(cluster.config)}, stderr=subprocess.DEVNULL)
        if is_any_stored:
            let_a_little_through(cluster)
        else:
            until(lambda: "yet to deliver" in cluster.call("jobs")[1], 120) or cannot_tell("no delivery began")
            disk_hold.touch()
        cancel.kill()
        time.sleep(5)
        cluster.kill("node0")
        let_a_little_through(cluster)
        cluster.kill("node1", "head0")
        HOLD.unlink()
        disk_hold.unlink(missing_ok=True)
        rig.BIN = NEW
        for command in cluster.commands.values():
            command[0] = NEW
        cluster.start(*cluster.commands)
        ended = cluster.call("wait", job, limit=120)[0]
        status, _, err = cluster.call("fetch", job, "--output-dir", SCRATCH / "files")
    sizes = {path.name: path.stat().st_size for path in SCRATCH.glob("files/*")}
    is_whole = sizes == dict.fromkeys(earlier_files, 8) | {"result": 64 << 20}
    if status == 0 and not is_whole and earlier_files:
        cannot_tell(f"worse than is known: fetch succeeded, with {sizes}")
    verdict((ended, status) == (130, 0) and is_whole, f"the job had status {ended}, and fetch {status}, with {sizes}. {err.strip()}")
