#!/usr/bin/env python3
"""One tenant pipes a short secret into a job. Another tenant must be unable to tell whether any file is stored, or to read it,
by HEAD /v1/blobs or by a job that names the digest.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
import http.client, ssl, struct, tomllib

HERE = pathlib.Path(__file__).resolve().parent


def tenant(cluster, name, *quota):
    cluster.call("tenant", "add", name, *quota)
    config = SCRATCH / f"{name}.toml"
    config.write_text(cluster.call("tenant", "token", name, "--config")[1])
    return config


def digest_of(text):
    """BLAKE3, for up to 64 bytes."""
    iv = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    state, words = iv + iv[:4] + [0, 0, len(text), 11], struct.unpack("<16I", text.ljust(64, b"\0"))
    lanes = [(i, 4 + i, 8 + i, 12 + i) for i in range(4)]
    lanes += [(i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4) for i in range(4)]
    rotate = lambda word, by: (word >> by | word << 32 - by) & 0xFFFFFFFF
    for _ in range(7):
        for nth, (a, b, c, d) in enumerate(lanes):
            for word, first, second in (words[2 * nth], 16, 12), (words[2 * nth + 1], 8, 7):
                state[a] = state[a] + state[b] + word & 0xFFFFFFFF
                state[d] = rotate(state[d] ^ state[a], first)
                state[c] = state[c] + state[d] & 0xFFFFFFFF
                state[b] = rotate(state[b] ^ state[c], second)
        words = [words[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return struct.pack("<8I", *(state[i] ^ state[i + 8] for i in range(8))).hex()


program = build(HERE / "ordinary.c")
with Cluster(nodes=2) as cluster:
    alice, bob = tenant(cluster, "alice"), tenant(cluster, "bob")
    secret = b"pin=0815\n"
    cluster.detach("--stdin", "-", program, "--", "rest", config=alice, input=secret)
    cluster.call("run", program, config=bob)
    blobs = (path for path in (cluster.folder / "head0").rglob("*") if path.is_file() and len(path.name) == 64)
    bobs_program = next(path.name for path in blobs if path.read_bytes() == program.read_bytes())

    api = http.client.HTTPSConnection("127.0.0.1", cluster.port + 1, context=ssl._create_unverified_context())
    headers = {"Authorization": "Bearer " + tomllib.loads(bob.read_text())["token"], "Content-Type": "application/json"}

    def ask(method, path, body=None):
        api.request(method, path, body and json.dumps(body), headers)
        reply = api.getresponse()
        return reply.status, reply.read()

    guesses = (b"pin=%04d\n" % pin for pin in range(1000))
    found = [guess for guess in guesses if ask("HEAD", f"/v1/blobs/{digest_of(guess)}")[0] == 200]
    theft = {"key": "theft", "name": "ordinary", "program": bobs_program, "ranks": 1, "args": ["show", "loot"],
             "inputs": [{"name": "loot", "digest": digest_of(secret)}]}
    status, reply = ask("POST", "/v1/jobs", theft)
    read = cluster.call("logs", "--follow", json.loads(reply)["id"], config=bob)[1] if status == 200 else ""
    verdict(not found and not read, f"bob found {found} by guessing, and his job read {read!r}")
