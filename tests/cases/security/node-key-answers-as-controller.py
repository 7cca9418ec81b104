#!/usr/bin/env python3
"""A node's key is used to listen at the address of a controller that is down. Whoever dials that address must hang up, since the certificate is a node's.
Otherwise the leader would take its word that it has stored a job's output, and confirm that output with one copy.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import socket, ssl, struct, threading

HERE = pathlib.Path(__file__).resolve().parent
CALL, REPLY, UNANSWERED = 1, 2, 3
STORE_HOLD = b"\0\0"  # peers::Request::Store(store::Request::Hold { .. })
OK_EMPTY = b"\0\0"
calls = []


def converse(context, plain):
    """Speaks just enough of transport/src/tls/greeting.rs and message/frame.rs to agree to every `Hold`."""
    try:
        peer = context.wrap_socket(plain, server_side=True)
        peer.sendall(peer.recv(1 << 15)[:4] + b"\0")
        pending = b""
        while record := peer.recv(1 << 15):
            pending += record[1:] if record[0] == 0 else b""
            while len(pending) >= 13 and len(pending) >= 13 + (length := struct.unpack_from("<I", pending, 9)[0]):
                (kind, call), body, pending = struct.unpack_from("<BQ", pending), pending[13:13 + length], pending[13 + length:]
                if kind == CALL:
                    calls.append(body)
                    answer, body = (REPLY, OK_EMPTY) if body.startswith(STORE_HOLD) else (UNANSWERED, b"")
                    peer.sendall(b"\0" + struct.pack("<BQI", answer, call, len(body)) + body)
    except OSError:
        pass


def pose(port, keys):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(keys / "cert.pem", keys / "key.pem")
    context.num_tickets = 0
    listener = socket.create_server(("127.0.0.1", port))

    def accept():
        try:
            while True:
                threading.Thread(target=converse, args=(context, listener.accept()[0]), daemon=True).start()
        except OSError:
            pass

    threading.Thread(target=accept, daemon=True).start()
    return listener


program = build(HERE / "ordinary.c")
with Cluster(nodes=2, heads=3) as cluster:
    ready = lambda url: subprocess.run(["curl", "-skf", f"{url}/readyz"], capture_output=True).returncode == 0
    leader = next(i for i, url in enumerate(cluster.urls) if ready(url))
    followers = [i for i in range(3) if i != leader]
    cluster.kill(*(f"head{i}" for i in followers))
    listener = pose(cluster.port + 10 * followers[0], cluster.keys / "node0")
    cluster.kill("node1")
    cluster.start("node1")

    job = cluster.call("run", "--detach", program, "--", "say", "an answer", limit=20)[1].strip()
    is_confirmed = job and cluster.call("wait", job, limit=20)[0] == 0
    listener.shutdown(socket.SHUT_RDWR)
    listener.close()
    if not is_confirmed:
        verdict(not calls, f"a node's key was sent {len(calls)} requests that were meant for a controller")

    cluster.kill(f"head{leader}")
    cluster.wipe(f"head{leader}")
    cluster.start("head0", "head1", "head2")
    _, out, err = cluster.call("logs", job)
    joins = sum(b"node1" in body for body in calls)
    verdict(False, f"a node's key answered for a controller, to the leader and {joins} times to a node; "
                   f"after one lost disk the confirmed output reads {(out or err).strip()!r}")
