"""Puts load on a running cluster through the command line, and records all that it says."""
import argparse, json, os, random, subprocess, threading, time
from pathlib import Path


class Client:
    def __init__(self, binary, config, folder):
        self.binary, self.folder = str(Path(binary).resolve()), Path(folder).resolve()
        self.env = dict(os.environ, TIDEWATER_CONFIG=str(Path(config).resolve()))
        self.folder.mkdir(parents=True, exist_ok=True)
        self.history = open(self.folder / "history.jsonl", "a", buffering=1)
        self.described = None

    def note(self, **event):
        self.history.write(json.dumps(dict(event, end=time.time())) + "\n")

    def call(self, *args, into=None, limit=120):
        """Returns the status, or None after `limit` seconds, and the output."""
        args, start = [str(a) for a in args], time.time()
        try:
            done = subprocess.run([self.binary, *args], env=self.env, capture_output=True, timeout=limit, cwd=self.folder)
            status, out, err = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired as late:
            status, out, err = None, late.stdout or b"", late.stderr or b""
        if into:
            (self.folder / into).write_bytes(out)
        out = "" if into else out.decode(errors="replace")
        self.note(args=args, start=start, status=status, out=out, err=err.decode(errors="replace")[-2000:])
        if status is None and limit >= 60:
            self.describe()
        return status, out

    def describe(self):
        """Saves what the cluster says of itself at the first sign of trouble, for `run` to show if the case fails."""
        def ask(*args):
            try:
                return subprocess.run([self.binary, *args], env=self.env, capture_output=True, timeout=3, text=True).stdout
            except subprocess.TimeoutExpired:
                return ""

        def save():
            jobs = [job["id"] for job in json.loads(ask("jobs", "--json") or "[]") if job["ended_at"] is None]
            with open(self.folder / "state.txt", "w") as state:
                for args in (["nodes"], *(["threads", job] for job in jobs[:2]), ["decisions"]):
                    lines = ask(*args).splitlines()
                    print("\n".join(lines[-4:] if args == ["decisions"] else lines[:5]), file=state, flush=True)

        if not self.described:
            # On a thread of its own, so that the case's timing stays as it was.
            self.described = threading.Thread(target=save)
            self.described.start()

    def listing(self, *args):
        status, out = self.call(*args, "--json")
        return json.loads(out) if status == 0 else []


# Ranks, KiB of heap, steps between checkpoint() calls, and the runtime's own interval.
SHAPES = [(8, 2048, 10, "60s"), (6, 16384, 0, "2s"), (6, 256, 0, "never"), (3, 65536, 40, "60s")]

# For shift.c, the same and then its own three arguments.
SHIFTS = [(4, 256, 30, "60s", 0, 0, 0), (3, 8192, 0, "1s", 0, 12, 0), (5, 256, 0, "never", 6000, 0, 0),
          (3, 4096, 50, "2s", 4000, 2, 0), (2, 24576, 0, "3s", 0, 0, 1), (3, 256, 0, "60s", 1, 0, 0)]


def record(client, ledger, seconds, job_seconds, patience, seed, shapes=SHAPES, move_gap_s=0.2):
    end, running, jobs = time.time() + seconds, set(), []

    def submit(ranks, heap, every, interval, *more):
        while time.time() < end:
            length = max(2, int(min(job_seconds * random.uniform(0.3, 1), end - time.time())))
            status, out = client.call("run", "--detach", "-n", ranks, "--checkpoint-every", interval,
                                      ledger, "--", length, heap, every, *more)
            if status != 0:
                time.sleep(1)
                continue
            job = out.strip()
            jobs.append(job)
            running.add(job)
            for attempt in range(1000):
                left = end + patience - time.time()
                if left < 0 or client.call("logs", "-f", job, into=f"{job}.seen{attempt}", limit=left)[0] not in (125, None):
                    break
                time.sleep(1)
            running.discard(job)
            client.call("wait", job, limit=10)

    def move():
        while time.time() < end:
            time.sleep(move_gap_s)
            up = [n["name"] for n in client.listing("nodes") if n["state"] == "up"]
            for job in list(running) if up else []:
                client.listing("threads", job)
                rank = random.choice([[], ["--rank", random.randrange(3)]])
                client.call("move", job, "--to", random.choice(up), *rank, limit=20)

    def add_tenants():
        while time.time() < end:
            client.call("tenant", "add", f"t{random.getrandbits(40):x}", "--weight", 2)
            time.sleep(1)

    random.seed(seed)
    client.note(earlier_jobs=[job["id"] for job in client.listing("jobs")])
    threads = [threading.Thread(target=submit, args=shape) for shape in shapes]
    threads += [threading.Thread(target=work) for work in (move, move, add_tenants)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    client.note(final=True)
    for job in jobs:
        client.call("wait", job, limit=5)
        client.call("logs", job, into=f"{job}.log")
        client.call("fetch", job, "--output-dir", client.folder / f"{job}.files")
    client.listing("jobs")
    client.listing("tenant", "list")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("binary", "config", "ledger", "folder"):
        parser.add_argument("--" + name, required=True)
    for name, default in dict(seconds=120, job_seconds=40, patience=90, seed=1).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--shifts", action="store_true", help="the program is shift.c, whose ranks must be left to settle between moves")
    a = parser.parse_args()
    record(Client(a.binary, a.config, a.folder), a.ledger, a.seconds, a.job_seconds, a.patience, a.seed, *([SHIFTS, 5] if a.shifts else []))
