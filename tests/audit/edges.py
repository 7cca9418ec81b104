"""The interface's exact words, and the edge cases, on `tidewater dev`: edges.py BINARY FOLDER [CASE]..."""
import json, os, random, signal, socket, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit import build, wait_until_up
from record import Client

BINARY, FOLDER = sys.argv[1], Path(sys.argv[2]).resolve()
PROBE, CONFIG = build("probe", FOLDER), FOLDER / "cluster/admin.toml"
client = Client(BINARY, CONFIG, FOLDER / "record")
failures = []


def start(memory="2GiB"):
    dev = subprocess.Popen([BINARY, "dev", "--nodes", "3", "--cpus", "0.7", "--memory", memory, "--dir", CONFIG.parent],
                           stdout=open(FOLDER / "dev.log", "a"), stderr=subprocess.STDOUT)
    wait_until_up(client, 3)
    return dev


def expect(what, holds, detail=""):
    print("ok  " if holds else "FAIL", what, repr(detail)[:300], flush=True)
    if not holds:
        failures.append(what)
        client.describe()


def gives(status, *args, out=None):
    try:
        done = subprocess.run([BINARY, *map(str, args)], env=client.env, capture_output=True, timeout=90, cwd=FOLDER)
    except subprocess.TimeoutExpired as late:
        done = subprocess.CompletedProcess(args, None, late.stdout or b"", late.stderr or b"")
    holds = done.returncode == status and out in (None, done.stdout) and (status != 125 or done.stderr)
    expect(f"{' '.join(map(str, args))} gives {status}", holds, (done.returncode, done.stdout[:40], done.stderr))
    return done.stdout.decode(errors="replace")


def detach(*args):
    return client.call("run", "--detach", *args)[1].strip()


def lines_of(job, count):
    for _ in range(120):
        lines = client.call("logs", job)[1].split()
        if len(lines) >= count:
            break
        time.sleep(0.5)
    return lines


def kill_node(name):
    os.kill(next(n["pid"] for n in client.listing("nodes") if n["name"] == name), signal.SIGKILL)


def keep_moving(job, stop):
    while not stop.is_set():
        client.call("move", job, "--to", f"node-{random.randrange(3)}", "--rank", random.randrange(2))


def statuses():
    for status in (1, 42, 255):
        gives(status, "run", "-n", 3, PROBE, "--", "exit", status)
    gives(139, "run", PROBE, "--", "segv")
    gives(139, "run", PROBE, "--", "overflow")
    gives(0, "run", PROBE, "--", "escape", out=b"-1 -1 -1 1\n")
    gives(0, "run", PROBE, "--", "orphan", out=b"-103 139\n")
    gives(0, "run", PROBE, "--", "bytes", 20_000_001, out=bytes(i * 7 % 256 for i in range(20_000_001)))
    for name, content in [("empty", b""), ("odd name é", os.urandom(100_000))]:
        (FOLDER / name).write_bytes(content)
        gives(0, "run", "--input", FOLDER / name, PROBE, "--", "cat", name, out=content)


def bad_input():
    elf = PROBE.read_bytes()
    for name, content in [("short", elf[:5000]), ("void", b""), ("script", b"#!/missing\n"), ("header", elf[:64] + b"\xff" * 400 + elf[464:])]:
        (FOLDER / name).write_bytes(content)
        gives(125, "run", FOLDER / name)
    for flags in (["-n", 0], ["-n", 10**9], ["--tenant", "nobody"], ["--memory", "1KiB"], ["--memory", "lots"],
                  ["--input", "/missing"], ["--checkpoint-every", "soon"]):
        gives(125, "run", *flags, PROBE, "--", "sleep", 0)
    for args in (["run", "no-such-command"], ["wait", "ffff0"], ["logs", "zz"], ["cancel", ""], ["drain", "nowhere"], ["undrain", "nowhere"],
                 *(["tenant", "add", "w", "--weight", w] for w in (0, "nan", "inf")), ["tenant", "add", "../x"], ["tenant", "remove", "nobody"]):
        gives(125, *args)


def listings():
    job = detach("-n", 4, PROBE, "--", "spin")
    gives(0, "move", job, "--to", "node-2")
    expect("move moved", {t["node"] for t in client.listing("threads", job)} == {"node-2"})
    for args, keys in [(["threads", job], "id rank node state moves memory_bytes"), (["nodes"], "name state pid threads memory_bytes"),
                       (["share"], "tenant weight entitled_cpus used_cpus"), (["jobs"], ""), (["tenant", "list"], "")]:
        rows = client.listing(*args)
        expect(f"keys of {args[0]}", rows and all(set(keys.split()) <= row.keys() for row in rows), rows[:1])
    before = client.listing("threads", job)[0]["moves"]
    gives(0, "move", job, "--to", "node-1", "--rank", 0)
    expect("the move is counted", client.listing("threads", job)[0]["moves"] > before)
    gives(0, "drain", "node-2")
    expect("drain drained", "node-2" not in {t["node"] for t in client.listing("threads", job)})
    gives(125, "move", job, "--to", "node-2")
    gives(0, "undrain", "node-2")
    gives(125, "move", job, "--to", "nowhere")
    gives(125, "move", job, "--to", "node-1", "--rank", 9)
    ports = [int(word.rsplit(":", 1)[1].strip('",]')) for word in (CONFIG.read_text() + client.call("nodes")[1]).split() if "127.0.0.1:" in word]
    idle = [socket.create_connection(("127.0.0.1", port)) for port in ports for _ in range(200)]
    for connection in idle[::2]:
        connection.send(os.urandom(3000))
    gives(0, "move", job, "--to", "node-0")
    gives(0, "cancel", job)
    gives(130, "wait", job)


def quota():
    gives(0, "tenant", "add", "q", "--max-threads", 20, "--max-memory", "256MiB")
    gives(125, "run", "--tenant", "q", "-n", 21, PROBE, "--", "sleep", 0)
    with ThreadPoolExecutor(12) as pool:
        jobs = [j for j in pool.map(lambda _: detach("--tenant", "q", "-n", 5, PROBE, "--", "sleep", 999), range(12)) if j]
    expect("4 of 12 racing jobs fit", len(jobs) == 4, jobs)
    gives(125, "tenant", "remove", "q")
    for job in jobs:
        client.call("cancel", job)
    for _ in range(3):
        gives(0, "run", "--tenant", "q", "-n", 20, PROBE, "--", "sleep", 0)
    for mode, least, most in [("breed", 14, 14), ("hog", 128, 256)] * 2:
        job = detach("--tenant", "q", "-n", 6, PROBE, "--", mode, 999)
        got = sum(map(int, lines_of(job, 6)))
        expect(f"{mode} gets {least} to {most}", least <= got <= most, got)
        client.call("cancel", job)
    expect("the cap holds", 40 <= int(gives(0, "run", "--memory", "64MiB", PROBE, "--", "hog", 0) or 0) <= 64)


def full_quota_crash():
    """A tenant at its very limit still gets its threads back, and nothing more."""
    gives(0, "tenant", "add", "f", "--max-threads", 20, "--max-memory", "256MiB")
    for mode in ("breed", "hog"):
        job = detach("--tenant", "f", "-n", 6, PROBE, "--", mode, 12)
        before = lines_of(job, 6)
        kill_node(client.listing("threads", job)[0]["node"])
        gives(0, "wait", job)
        expect(f"{mode} replays", lines_of(job, 6) == before, before)
        wait_until_up(client, 3)


def mail_within_quota():
    """Slow receivers must block a sender before its mail takes far more memory than its tenant may have."""
    gives(0, "tenant", "add", "m", "--max-memory", "128MiB")
    job, peak = detach("--tenant", "m", "--memory", "32MiB", "-n", 100, PROBE, "--", "broadcast", 12), 0
    for _ in range(40):
        time.sleep(0.5)
        workers = [p for p in Path("/proc").glob("[0-9]*") if words_of(p)[1:3] == [b"worker", job.encode()]]
        peak = max(peak, sum(int((p / "statm").read_text().split()[1]) for p in workers) >> 8)
    charged = next(j["memory_bytes"] for j in client.listing("jobs") if j["id"] == job) >> 20
    expect("workers hold under four times the quota", peak < 512, f"{peak} MiB resident, {charged} MiB charged")
    client.call("cancel", job)


def whole_cluster():
    """With no quota, what the cluster cannot hold is refused."""
    expect("the cluster's memory bounds a thread", int(gives(0, "run", PROBE, "--", "hog", 0) or 9999) <= 2048)


def moving(*args, crash=False):
    job, stop = detach("-n", 2, PROBE, "--", *args), threading.Event()
    mover = threading.Thread(target=keep_moving, args=(job, stop))
    mover.start()
    if crash:
        time.sleep(3)
        kill_node(client.listing("threads", job)[0]["node"])
    gives(0, "wait", job)
    stop.set()
    mover.join()
    wait_until_up(client, 3)


def big_mail():
    moving("swap", 0)
    moving("swap", 200 << 20)
    moving("swap", 200 << 20, crash=True)


def hot_heap():
    moving("hot", 200, crash=True)


def exited_senders():
    job = detach("-n", 40, PROBE, "--", "legacy", 14)
    time.sleep(4)
    for node in range(3):
        kill_node(f"node-{node}")
    gives(0, "wait", job)
    wait_until_up(client, 3)


def straying():
    for ranks in (1, 2):
        job = detach("-n", ranks, PROBE, "--", "stray")
        client.call("move", job, "--to", "node-0", "--rank", 0)
        client.call("move", job, "--to", "node-1", "--rank", ranks - 1)
        lines_of(job, 10)
        kill_node("node-1")
        status = client.call("wait", job)[0]
        *values, total = map(int, lines_of(job, 1))
        expect(f"a stray {['output', 'message'][ranks - 1]} fails the job", status not in (0, None), (status, sum(values), total))
        wait_until_up(client, 3)


def read_beacon(pid, address):
    """Reads only a page that is there, so as to disturb nothing."""
    try:
        with open(f"/proc/{pid}/pagemap", "rb", 0) as pages, open(f"/proc/{pid}/mem", "rb", 0) as memory:
            if os.pread(pages.fileno(), 8, address // 4096 * 8)[7] & 0x80:
                return os.pread(memory.fileno(), 16, address)
    except (OSError, IndexError):
        return None


def one_copy():
    """Watches a spinning thread from outside while its node, but not its worker, is paused past the lease."""
    job = detach(PROBE, "--", "beacon")
    address = int(lines_of(job, 1)[0], 16)

    def advancing(seconds):
        pids = [p.name for p in Path("/proc").glob("[0-9]*") if job.encode() in words_of(p)[2:3] and words_of(p)[1] == b"worker"]
        before = {pid: read_beacon(pid, address) for pid in pids}
        time.sleep(seconds)
        return {pid for pid in pids if before[pid] and read_beacon(pid, address) not in (None, before[pid])}

    for whole in (False, True):
        name, old = client.listing("threads", job)[0]["node"], advancing(1)
        expect("one copy runs", len(old) == 1, old)
        pids = [next(n["pid"] for n in client.listing("nodes") if n["name"] == name), *(map(int, old) if whole else [])]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        seen = [advancing(0.1) for _ in range(60)]
        threading.Timer(0.3, lambda: [os.kill(pid, signal.SIGCONT) for pid in reversed(pids)]).start()
        seen += [advancing(0.1) for _ in range(20)]
        since = next((i for i, s in enumerate(seen) if s - old), None)
        expect("the old copy never runs after the new", since is not None and not any(s & old for s in seen[since:]), since)
        wait_until_up(client, 3)
    client.call("cancel", job)


def words_of(process):
    try:
        return (process / "cmdline").read_bytes().split(b"\0")
    except OSError:
        return []


def tokens():
    other = detach(PROBE, "--", "sleep", 999)
    gives(0, "tenant", "add", "eve")
    (FOLDER / "eve.toml").write_text(client.call("tenant", "token", "eve", "--config")[1])
    client.env["TIDEWATER_CONFIG"] = str(FOLDER / "eve.toml")
    gives(0, "run", PROBE, "--", "sleep", 0)
    for args in (["logs", other], ["cancel", other], ["threads", other], ["move", other, "--to", "node-0"], ["drain", "node-0"],
                 ["tenant", "set", "eve", "--weight", 9], ["tenant", "token", "default"], ["run", "--tenant", "default", PROBE]):
        gives(125, *args)
    time.sleep(2)
    for listing in ("jobs", "nodes", "decisions", "share"):
        expect(f"{listing} hides another tenant's job", other not in client.call(listing, "--json")[1])
    client.env["TIDEWATER_CONFIG"] = str(CONFIG)
    gives(0, "tenant", "revoke", "eve")
    expect("a revoked token is void", Client(BINARY, FOLDER / "eve.toml", client.folder).call("jobs")[0] == 125)
    client.call("cancel", other)


def draining():
    job = detach("-n", 6, "--checkpoint-every", "1s", PROBE, "--", "save", 200)
    gives(0, "drain", "node-0")
    gives(0, "drain", "node-1")
    before = len(lines_of(job, 1))
    expect("checkpoints go on with two of three nodes drained", len(lines_of(job, before + 30)) >= before + 30)
    gives(125, "drain", "node-2")
    for node in range(3):
        gives(0, "undrain", f"node-{node}")
    gives(0, "wait", job)


def crowding():
    """Threads that start small and together outgrow a node, but not the cluster."""
    job = detach("-n", 9, PROBE, "--", "big", 600)
    client.call("move", job, "--to", "node-0", limit=20)
    gives(0, "wait", job)


def shared_shortage():
    """Threads that together want more than the cluster has are refused, not left waiting."""
    got = gives(0, "run", "-n", 9, PROBE, "--", "hog", 3)
    expect("no more than the cluster has", 0 < sum(map(int, got.split())) <= 6144, got)


def huge_heap():
    global dev
    dev.terminate()
    dev.wait()
    dev = start("4GiB")
    job = detach(PROBE, "--", "big", 2600)
    lines_of(job, 1)
    for node in range(2):
        gives(0, "move", job, "--to", f"node-{node}")
    gives(0, "wait", job)


def resuming():
    global dev
    job = detach("-n", 4, PROBE, "--", "legacy", 6)
    pids = [n["pid"] for n in client.listing("nodes")]
    dev.terminate()
    dev.wait()
    expect("no node is left", not any(Path(f"/proc/{pid}").exists() for pid in pids))
    gives(125, "jobs")
    dev = start()
    gives(0, "wait", job)


dev = start()
try:
    for case in (statuses, bad_input, listings, quota, full_quota_crash, exited_senders, straying, one_copy,
                 big_mail, hot_heap, mail_within_quota, tokens, draining, crowding,
                 shared_shortage, whole_cluster, huge_heap, resuming):
        if case.__name__ in sys.argv[3:] or not sys.argv[3:]:
            print("==", case.__name__, flush=True)
            case()
            for job in client.listing("jobs"):
                if job["ended_at"] is None:
                    client.call("cancel", job["id"])
finally:
    dev.terminate()
    dev.wait()
sys.exit("\n".join(failures) or None)
