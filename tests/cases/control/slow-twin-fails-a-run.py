#!/usr/bin/env python3
"""One client of a tenant sends an input slowly, for minutes. Another, on a fast link, starts a job with the same input, and must succeed long before the first.
With the argument `control` the tenant has no limit on storage."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import select, threading

program, data = build(Path(__file__).with_name("jobs.c")), SCRATCH / "input.dat"
data.write_bytes(os.urandom(30 << 20))


def relay(client):
    """Passes at most 100 kB a second."""
    try:
        with client, socket.create_connection(("127.0.0.1", cluster.port + 1)) as server:
            while (data := (source := select.select([client, server], [], [])[0][0]).recv(65536)):
                (client if source is server else server).sendall(data)
                time.sleep(len(data) / 100e3)
    except OSError:
        pass


def serve():
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()


with Cluster(nodes=2) as cluster:
    listener = socket.create_server(("127.0.0.1", cluster.port + 98))
    threading.Thread(target=serve, daemon=True).start()
    cluster.call("tenant", "add", "lab", *([] if sys.argv[1:] else ["--max-storage", "10GiB"]))
    text = cluster.call("tenant", "token", "lab", "--config")[1]
    (fast := SCRATCH / "fast.toml").write_text(text)
    (slow := SCRATCH / "slow.toml").write_text(text.replace(f":{cluster.port + 1}", f":{cluster.port + 98}"))
    if cluster.call("run", program, "--", "tick", 1, config=fast)[0] != 0:
        cannot_tell("the job does not succeed alone")
    words = ["run", "--input", str(data), str(program), "--", "tick", "1"]
    first = subprocess.Popen([BIN, *words], env=os.environ | {"TIDEWATER_CONFIG": str(slow)}, cwd=SCRATCH, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(first.kill)
    stored = lambda: next(it for it in cluster.listing("tenant", "list") if it["name"] == "lab")["storage_bytes"]
    until(lambda: stored() >= 30 << 20, 20) or cannot_tell("the first upload did not begin")
    began = time.time()
    status, _, err = cluster.call(*words, config=fast, limit=330)
    verdict(status == 0 and time.time() - began < 100, f"the second run had status {status} after {time.time() - began:.0f} s. {err.strip()}")
