#!/usr/bin/env python3
"""A job's four inputs take 30 minutes each to upload, by the controller's clock. The job must start, however slow the link is, and no file may be sent twice."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import select, struct, threading

FILES, MIB_EACH, SECONDS_PER_MIB = 4, 6, 300
program, library, ahead = build(Path(__file__).with_name("ordinary.c"), "-fopenmp"), SCRATCH / "time-passes.so", SCRATCH / "ahead"
subprocess.run(["gcc", "-shared", "-fPIC", Path(__file__).with_name("time-passes.c"), "-o", library, "-ldl"], check=True)
ahead.write_bytes(bytes(16))
(SCRATCH / "reads").mkdir()
for number in range(FILES):
    (SCRATCH / f"reads/{number}").write_bytes(os.urandom(MIB_EACH << 20))
sent = 0


def relay(client):
    """A slow link, on which time passes as the client sends."""
    global sent
    with client, socket.create_connection(("127.0.0.1", cluster.port + 1)) as server:
        while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
            (client if source is server else server).sendall(data)
            if source is client:
                before, sent = sent, sent + len(data)
                if before >> 20 != sent >> 20:
                    os.pwrite(clocks.fileno(), struct.pack("q", (sent >> 20) * SECONDS_PER_MIB), 0)
                    time.sleep(0.3)


def serve():
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()


cluster = Cluster(nodes=2)
cluster.env["head0"] = {"LD_PRELOAD": str(library), "SECONDS_AHEAD": str(ahead)}
with cluster, open(ahead, "r+b") as clocks:
    listener, config = socket.create_server(("127.0.0.1", cluster.port + 98)), SCRATCH / "tenant.toml"
    threading.Thread(target=serve, daemon=True).start()
    cluster.call("tenant", "add", "lab")
    config.write_text(cluster.call("tenant", "token", "lab", "--config")[1].replace(cluster.urls[0], f"https://127.0.0.1:{cluster.port + 98}"))
    status, out, err = cluster.call("run", "--input", "reads", program, "--", "count", config=config, limit=120)
    sent >> 20 >= FILES * MIB_EACH or cannot_tell(f"the inputs did not go through the relay. {err.strip()}")
    verdict((status, out) == (0, f"{FILES}\n") and sent >> 20 < (FILES + 1) * MIB_EACH, f"status {status}, after {sent >> 20} MiB were sent for inputs of {FILES * MIB_EACH}. {err.strip()}")
