#!/usr/bin/env python3
"""This build must open the folders of a cluster that release 7a560f1 ran. No job in them is running, so this needs neither that release
nor a particular processor. They have a tenant with a token and an upload, a job that succeeded and one that failed.

With the argument `--make`, and a release's binary in TIDEWATER, this saves such folders instead.
"""
import subprocess
import sys
import tarfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, verdict

SAMPLE = Path(__file__).with_name("folders-of-7a560f1.tar.xz")
# It has no C library, so that the sample holds nothing but this project's own bytes.
SOURCE = r"""
static long call(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
void _start(void) {
    char text[8];
    long length = call(0, call(2, (long)"input", 0, 0), (long)text, 8);
    call(1, 1, (long)"out\n", 4), call(1, 2, (long)"error\n", 6), call(85, (long)"empty", 0666, 0);
    if (length > 0) call(1, call(85, (long)"copy", 0666, 0), (long)text, length);
    call(231, length > 0 ? 0 : 3, 0, 0);
}
"""
cluster, config = Cluster(nodes=2), SCRATCH / "lab.toml"

if "--make" in sys.argv:
    subprocess.run(["gcc", "-nostdlib", "-static-pie", "-xc", "-", "-o", SCRATCH / "copy"], input=SOURCE.encode(), check=True)
    (SCRATCH / "input").write_text("an input")
    with cluster:
        cluster.call("tenant", "add", "lab", "--weight", 2.5, "--max-threads", 7, "--max-memory", "1GiB", "--max-storage", "20MiB")
        (cluster.folder / "lab.token").write_text(cluster.call("tenant", "token", "lab")[1])
        for inputs in [["--input", "input"], []]:
            cluster.call("wait", cluster.detach("--tenant", "lab", *inputs, "./copy"))
    subprocess.run(["tar", "-cJf", SAMPLE.resolve(), "head0", *cluster.nodes, "lab.token"], cwd=cluster.folder, check=True)
    sys.exit()

with tarfile.open(SAMPLE) as sample:
    sample.extractall(cluster.folder)
admin_token, token = (path.read_text().strip() for path in [cluster.keys / "admin.token", cluster.folder / "lab.token"])
config.write_text(cluster.config.read_text().replace(admin_token, token))
with cluster:
    lab = [tenant for tenant in cluster.listing("tenant", "list") if tenant["name"] == "lab"]
    found = [[tenant[key] for key in ["weight", "max_threads", "max_memory_bytes", "max_storage_bytes"]] for tenant in lab]
    for job in cluster.listing("jobs"):
        _, out, err = cluster.call("logs", job["id"], config=config)
        cluster.call("fetch", job["id"], "--output-dir", job["id"], config=config)
        files = {path.name: path.read_text() for path in (SCRATCH / job["id"]).glob("*")}
        found.append([job["tenant"], job["name"], job["exit_status"], out, err.splitlines()[:1], files])
    uploads = cluster.listing("health", "--wait")["uploads"]
    found.append([uploads["total"], uploads["lost"], cluster.call("health", config=config)[0]])
    verdict(found == [
        [2.5, 7, 1 << 30, 20 << 20],
        ["lab", "copy", 0, "out\n", ["error"], {"copy": "an input", "empty": ""}],
        ["lab", "copy", 3, "out\n", ["error"], {"empty": ""}],
        [2, 0, 125],
    ], f"the folders held {found}")
