#!/usr/bin/env python3
"""A tenant that may store 100 MiB starts five jobs at once, over a slow link, with the same input of 19 MiB. Its other job meanwhile writes 10 MiB, and must succeed,
since all of that comes to 30 MiB. With the argument `control` one job is started, and not five."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import select, threading

program, data = build(Path(__file__).with_name("jobs.c")), SCRATCH / "input.dat"
data.write_bytes(os.urandom(19 << 20))


def relay(client):
    """Passes at most 600 kB a second."""
    with client, socket.create_connection(("127.0.0.1", cluster.port + 1)) as server:
        try:
            while (data := (source := select.select([client, server], [], [])[0][0]).recv(65536)):
                (client if source is server else server).sendall(data)
                time.sleep(len(data) / 600e3)
        except OSError:
            pass


def serve():
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()


with Cluster(nodes=2) as cluster:
    listener = socket.create_server(("127.0.0.1", cluster.port + 98))
    threading.Thread(target=serve, daemon=True).start()
    cluster.call("tenant", "add", "lab", "--max-storage", "100MiB")
    text = cluster.call("tenant", "token", "lab", "--config")[1]
    (config := SCRATCH / "lab.toml").write_text(text.replace(f":{cluster.port + 1}", f":{cluster.port + 98}"))
    job = cluster.detach(program, "--", "late-file", 10, config=config)
    run = lambda: cluster.call("run", "--input", data, program, "--", "tick", 1, config=config, limit=120)
    runs = [threading.Thread(target=run) for _ in range(1 if sys.argv[1:] else 5)]
    for each in runs:
        each.start()
    status, _, err = cluster.call("wait", job)
    for each in runs:
        each.join()
    stored = next(it for it in cluster.listing("tenant", "list") if it["name"] == "lab")["storage_bytes"]
    verdict(status == 0, f"the first job had status {status}, and in the end the tenant stores {stored >> 20} MiB. {err.strip()}")
