"""What these cases share: made-up reads, and a way to compare a job that is moved and killed at random with a native run."""
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import (
    SCRATCH,
    WITHOUT_USERFAULTFD,
    Cluster,
    build,
    cannot_tell,
    skip,
    until,
    verdict,
)

__all__ = ["SCRATCH", "Cluster", "build", "skip", "until", "verdict"]

Word = str | int | Path
HERE = Path(__file__).resolve().parent
SEED = int(os.environ.get("SEED", random.randrange(1 << 32)))
CHANCE = random.Random(SEED)
MOST_KILLS, MOST_MOVES = 3, 60


def need(*commands: str) -> None:
    for command in commands:
        if not shutil.which(command):
            skip(f"there is no {command}; apt install {command}")


def native(*words: Word) -> str:
    return subprocess.run(list(map(str, words)), cwd=SCRATCH, check=True, capture_output=True, text=True).stdout


def gcc(source: str, output: str, *flags: Word) -> Path:
    (SCRATCH / output).parent.mkdir(parents=True, exist_ok=True)
    native("gcc", "-O2", "-fPIC", HERE / source, *flags, "-o", output)
    return SCRATCH / output


def make_reads(count: int, length: int) -> None:
    """Writes a genome to ref.fa, and to reads.fq pieces of it with errors."""
    chance = random.Random(1)
    genome = "".join(chance.choices("ACGT", k=2_000_000))
    (SCRATCH / "ref.fa").write_text(f">one\n{genome}\n")
    with open(SCRATCH / "reads.fq", "w") as reads:
        for nth in range(count):
            start = chance.randrange(len(genome) - length)
            read = list(genome[start:start + length])
            for at in chance.sample(range(length), length // 30):
                read[at] = chance.choice(["A", "C", "G", "T", "", "GT"])
            text = "".join(read)
            reads.write(f"@r{nth}\n{text}\n+\n{'I' * len(text)}\n")


def mixed_cluster(cpus: float) -> Cluster:
    """One of its nodes is denied userfaultfd."""
    cluster = Cluster(nodes=4, cpus=cpus)
    cluster.wrappers["node3"] = WITHOUT_USERFAULTFD
    return cluster


def disturb(cluster: Cluster, job: str) -> str:
    """Moves rank 0 and kills its node, at random, while the job lasts."""
    moves, kills, deadline = 0, 0, time.time() + 200
    while moves < MOST_MOVES and time.time() < deadline and (threads := cluster.listing("threads", job)):
        here = threads[0]["node"]
        if threads[0]["state"] == "running":
            if moves and kills < MOST_KILLS and (not kills or CHANCE.random() < 0.15):
                cluster.kill(here)
                cluster.start(here)
                kills += 1
            else:
                there = CHANCE.choice([node for node in cluster.nodes if node != here])
                moves += cluster.call("move", job, "--rank", 0, "--to", there)[0] == 0
        time.sleep(CHANCE.uniform(0, 0.3))
    return f"{moves} moves and {kills} kills" if kills else ""


def compare(cluster: Cluster, options: Sequence[Word], command: Sequence[Word], files: Sequence[str] = ()) -> str:
    """Demands that a disturbed job prints and writes what a native run does. Returns the output."""
    wanted, name = native(*command), " ".join(map(str, command[:2]))
    job = cluster.detach("--checkpoint-every", "1s", *options, command[0], "--", *command[1:])
    faults = disturb(cluster, job)
    status, _, why = cluster.call("wait", job, limit=240)
    _, out, err = cluster.call("logs", job)
    if (status, out) != (0, wanted) or "tidewater:" in err:
        verdict(False, f"with SEED={SEED}, {name} gave status {status} and {out[-80:]!r} for {wanted[-80:]!r}: {err[-600:]} {why}")
    cluster.call("fetch", job, "--output-dir", SCRATCH / job)
    for file in files:
        if (SCRATCH / job / file).read_bytes() != (SCRATCH / file).read_bytes():
            verdict(False, f"with SEED={SEED}, {name} wrote another {file}")
    if not faults:
        cannot_tell(f"{name} ended before it could be moved and killed")
    print(f"{name}: as native after {faults}", flush=True)
    return out


def debians_python() -> str:
    """Its path. Skips the case unless it is linked at a fixed address, and has numpy."""
    path = Path("/usr/bin/python3")
    if not (path.exists() and path.read_bytes()[16] == 2 and Path("/usr/lib/python3/dist-packages/numpy").exists()):
        skip("there is no Python at a fixed address with numpy; on Debian, apt install python3-numpy")
    return str(path)


def disturb_ranks(cluster: Cluster, job: str) -> None:
    """Moves any rank, kills its node and suspends the job, in a random order, while the job lasts."""
    faults = [fault for _ in range(2) for fault in CHANCE.sample(["kill", "suspend", *["move"] * 6], 8)]
    done, deadline = set(), time.time() + 200
    while faults and time.time() < deadline and (threads := cluster.listing("threads", job)):
        rank = CHANCE.randrange(len(threads))
        if threads[rank]["state"] == "running":
            here, fault = threads[rank]["node"], faults.pop()
            if fault == "kill":
                cluster.kill(here)
                cluster.start(here)
            elif fault == "suspend":
                cluster.call("suspend", job)
                cluster.call("resume", job)
            else:
                cluster.call("move", job, "--rank", rank, "--to", CHANCE.choice([node for node in cluster.nodes if node != here]))
            done.add(fault)
        time.sleep(CHANCE.uniform(0, 0.2))
    status, _, why = cluster.call("wait", job, limit=240)
    if status != 0:
        verdict(False, f"with SEED={SEED}, the job gave status {status}: {cluster.call('logs', job)[2][-600:]} {why}")
    if complaints := [line for node in cluster.nodes for line in cluster.log(node).splitlines() if "its worker says" in line]:
        verdict(False, f"with SEED={SEED}, a worker failed: {complaints[:2]}")
    if len(done) < 3:
        cannot_tell(f"the job ended after only {done}")


def expect(cluster: Cluster, words: Sequence[Word], status: int, out: str = "", err: str = "") -> None:
    """Demands this status and output of `run`. Standard error must have `err` in it, or else be empty."""
    got = cluster.call("run", *words, limit=240)
    if got[:2] != (status, out) or (err not in got[2] if err else got[2]):
        verdict(False, f"run {' '.join(map(str, words))} gave {got[0]}, {got[1][-300:]!r} and {got[2][-600:]!r}")
