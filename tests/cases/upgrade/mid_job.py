"""Stops a cluster of a past release in mid-job, starts this build on its folders, and checks all that it held.

Each job is run twice by the old release, and waits at a barrier that only a higher quota opens. One twin is let through before
the upgrade, and the other after it. They must end with the same status, output and files.
"""
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from past_releases import FIRST, THIRD, Release

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import rig
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from s3 import Proxy, S3Server, error_reply

HERE, NEW = Path(__file__).resolve().parent, rig.BIN
CLOSED, OPEN = "128MiB", "64GiB"  # barrier.h asks for an amount between these.
CANCELLED = 130


@dataclass
class Result:
    status: int | None
    lines: list[str]
    files: dict[str, bytes]


def without_times(line: str) -> str:
    """Twins write their files at different times. The survey shows each as two words, of seconds and nanoseconds."""
    return re.sub(r"(\d+):([0-9a-f]{8})\b(?: \d+:[0-9a-f]{1,8}\b)?",
                  lambda it: f"{it[1]}:now" if abs(int(it[2], 16) - time.time()) < 3600 else it[0], line)


def without_process_ids(text: str) -> str:
    """Since 0.2.0 each job draws its own. The survey shows them as results, and in hexadecimal within words."""
    for pid in {int(it) for it in re.findall(r"getpid\(\) = (\d{3,})", text)}:
        text = re.sub(rf"= {pid}\b|:3e8{pid:08x}\b", " pid", text)
    return text


def result_of(cluster: Cluster, job: str, config: Path | None = None) -> Result:
    status = cluster.call("wait", job, limit=120, config=config)[0]
    _, out, err = cluster.call("logs", job, config=config)
    folder = SCRATCH / f"fetched-{job}"
    shutil.rmtree(folder, ignore_errors=True)
    # Releases agree on what to call a dot file only in a folder that was there before.
    (folder / "folder").mkdir(parents=True)
    fetched = cluster.call("fetch", job, "--output-dir", folder, config=config)[0]
    files = {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    # These differ between twins: the barrier's refusal, and lines that begin with ~. The replay itself checks them.
    err = re.sub(r"(limited-\S+)-(early|late)", r"\1", err)  # A notice names the tenant.
    lines = sorted(without_times(line) for line in without_process_ids(out + err).splitlines() if not line.startswith("~") and "was refused" not in line)
    return Result(status if fetched == 0 else fetched, lines, files)


def without_random_numbers(result: Result) -> Result:
    """Since 0.3.0 each job draws its own, and its parent's id. Addresses have 13 to 15 digits, or 11 or 12 in hexadecimal."""
    stack = b"[stack"[::-1].hex()  # As the survey shows the first line of /proc/self/maps.
    lines = (re.sub(r"(?<=: call 110 = )\d{3,}", "parent", line) for line in result.lines if stack not in line)
    lines = (re.sub(r"\b(\d{13,15}|(0x)?[0-9a-f]{11,12})\b", "address", line) for line in lines)
    return Result(result.status, sorted(lines), result.files)


def difference(name: str, found: Result, wanted: Result) -> list[str]:
    if found == wanted:
        return []
    lines = sorted(set(found.lines) ^ set(wanted.lines))[:3]
    files = sorted({name for name, _ in found.files.items() ^ wanted.files.items()})
    return [f"{name} has status {found.status} for {wanted.status}, and differs in lines {lines} and files {files}"]


def build_with_old_sdk(release: Release, source: Path) -> Path:
    crate = SCRATCH / source.stem
    (crate / "src").mkdir(parents=True)
    shutil.copy(source, crate / "src/main.rs")
    shutil.copy(release.source / "examples/Cargo.lock", crate)
    (crate / "Cargo.toml").write_text(f'[package]\nname = "{source.stem}"\nedition = "2024"\n[workspace]\n'
                                      f'[dependencies]\ntidewater = {{ path = "{release.source}/crates/sdk" }}\n')
    return Path(subprocess.check_output([release.binary, "build", "--quiet"], cwd=crate, text=True).strip())


def workloads(release: Release) -> dict[str, list[object]]:
    """What follows `run` for each job. The programs are built by the old release, with its header and libraries."""
    survey, held, cut = (build(HERE / name, "-pthread", f"-DCAN_FORK={int(release is not FIRST)}") for name in ["survey.c", "held.c", "cut.c"])
    plain, many = SCRATCH / "plain", SCRATCH / "many"
    plain.write_text("an input\n" * 1000)
    many.mkdir()
    for number in range(1000):  # So many inputs are sent as a pack.
        (many / str(number)).write_text(f"{number * number}\n")
    return {
        "survey-from-birth": ["-n", 8, "--input", plain, "--stdin", plain, "--env", "A=b", survey],
        "survey-from-checkpoint": ["-n", 8, "--input", plain, survey, "--", "checkpoint"],
        "layers": [held, "--", "layers"],
        "mail": ["-n", 3, "--recovery", "thread", held, "--", "mail"],
        "fibres": [held, "--", "fibres"],
        "files": ["--input", many, held, "--", "files"],
        "stopping": ["--input", many, held, "--", "files"],
        "mpi": ["-n", 3, cut],
        "sdk": [build_with_old_sdk(release, HERE / "family.rs")],
    } | ({} if release is FIRST else later_workloads(held)) | (third_workloads() if release is THIRD else {})


def later_workloads(held: Path) -> dict[str, list[object]]:
    """What the first release could not run."""
    barrier, calls = build(HERE / "barrier.c"), build(HERE / "later_calls.c")
    shell = [f"--with={name}" for name in [barrier, "seq", "tr", "cksum"]] + ["bash", "--", "-e", "-o", "pipefail", "-c"]
    pipeline = "exec 3>&1; seq 200000 | {{ read first; barrier {} >&3; tr 0-9 a-j; }} | cksum > sum"
    large = "seq 7000000 > large; barrier {}; seq 1000 >> large; cksum large"
    return {
        "calls-from-birth": [calls],
        "calls-from-checkpoint": [calls, "--", "checkpoint"],
        "pipeline-from-birth": [*shell, pipeline.format("")],
        "pipeline-from-checkpoint": [*shell, pipeline.format("checkpoint")],
        "large-from-birth": [*shell, large.format("")],
        "large-from-checkpoint": [*shell, large.format("checkpoint")],
        "queue": ["--array=0-3%1", *shell, "seq $TIDEWATER_INDEX > $TIDEWATER_INDEX; ((TIDEWATER_INDEX != 1)) || barrier"],
        "suspended": [held, "--", "layers"],
    }


def third_workloads() -> dict[str, list[object]]:
    """What 0.3.0 answered in a way of its own: inputs' second names, files' times, and writes near the limit on storage."""
    (SCRATCH / "project/data").mkdir(parents=True)
    (SCRATCH / "project/data/table").write_text("a row\n")
    tools = [build(HERE / "barrier.c"), "cat", "chmod", "head", "ln", "ls", "mv", "rm", "stat", "truncate"]
    shell = [f"--with={name}" for name in tools] + ["--input", SCRATCH / "project/data", "bash", "--", "-c"]
    names = f"pwd; echo $HOME; ls -R . /tmp; cat data/table {SCRATCH}/project/data/table; echo more >> data/table; type grep"
    times = "echo 1 > a; mv a b; ln b c; chmod 600 c; stat -c '~%n %y %z' b .; rm c"
    fill = ("for n in 1 2 3 4 5 6; do head -c 30M /dev/zero | tr '\\0' x > part$n; done 2> /dev/null; truncate -s 1G sparse; "
            "stat -c '~%n %s' part* sparse; stat -f -c '~%a' .; rm part* sparse")
    scripts = {"names": names, "times": times, "limited": fill}
    return {f"{name}-from-{start}": ["--with=tr", *shell, f"{script}; barrier {word}; {script}; echo done > result"]
            for name, script in scripts.items() for start, word in [("birth", ""), ("checkpoint", "checkpoint")]}


class Publication:
    """A job whose store takes the first part of its file and then fails, and another that is queued to read that file."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.server = cluster, S3Server()
        self.proxy = Proxy(self.server)
        self.proxy.on_request = lambda head: error_reply(503, "SlowDown") if "partNumber=2" in head else None
        cluster.call("tenant", "add", "publisher", "--stores", self.proxy.endpoint)
        writer = cluster.detach("--tenant=publisher", "--output=s3://bucket/out/", "--with=seq", "bash", "--", "-c", "seq 6000000 > numbers")
        self.reader = cluster.detach("--tenant=publisher", f"--after={writer}", "--input=s3://bucket/out/numbers", "cksum", "--", "numbers")
        if not until(lambda: any("partNumber=2" in head for head in self.proxy.requests), 90):
            cannot_tell("the job did not begin to publish")

    def faults(self) -> list[str]:
        self.proxy.behave()
        checksum = subprocess.check_output("seq 6000000 | cksum", shell=True, text=True).strip()
        return difference("the reader of what was being published", result_of(self.cluster, self.reader), Result(0, [f"{checksum} numbers"], {}))


def suspend(cluster: Cluster, job: str) -> None:
    cluster.call("suspend", job)
    if not until(lambda: state_of(cluster, job) == "suspended", 90):
        cannot_tell("the job was not suspended")


def state_of(cluster: Cluster, job: str) -> str | None:
    return next((it["state"] for it in cluster.listing("jobs") if it["id"] == job), None)


def start_until_barrier(cluster: Cluster, tenant: str, words: list[object]) -> str:
    cluster.call("tenant", "add", tenant, "--weight", 2.5, "--max-threads", 50, "--max-memory", CLOSED)
    if tenant.startswith("limited"):
        cluster.call("tenant", "set", tenant, "--max-storage", "150MiB")
    job = cluster.detach("--tenant", tenant, "--checkpoint-every", "never", *words)
    ranks = words[1] if words[0] == "-n" else 1
    if not until(lambda: cluster.call("logs", job)[1].count("at the barrier") == ranks, 90):
        cannot_tell(f"{tenant} did not reach its barrier: {[text[-300:] for text in cluster.call('logs', job)[1:]]}")
    return job


def let_through(cluster: Cluster, tenant: str, job: str) -> Result:
    if not tenant.startswith("stopping"):
        cluster.call("tenant", "set", tenant, "--max-memory", OPEN)
    if tenant == "suspended-late":
        cluster.call("resume", job)
    return result_of(cluster, job)


def stop(cluster: Cluster, names: list[str], how: signal.Signals) -> None:
    cluster.signal(how, *names)
    until(lambda: all(cluster.running[name].poll() is not None for name in names), 30)
    cluster.kill(*names)


def tenants_of(cluster: Cluster) -> list[list[object]]:
    return [[tenant[key] for key in ["name", "weight", "max_threads", "max_memory_bytes"]] for tenant in cluster.listing("tenant", "list")]


def check_upgrade(release: Release, heads: int, how: signal.Signals) -> None:
    if not release.prepare():
        rig.skip(release.no_history)
    if NEW.with_name("etcd").exists():
        os.environ.setdefault("TIDEWATER_ETCD", str(NEW.with_name("etcd")))
    rig.BIN = release.binary
    runs = workloads(release)
    with Cluster(nodes=3, heads=heads, cpus=1) as cluster, ThreadPoolExecutor(len(runs)) as pool:
        early = dict(zip(runs, pool.map(lambda name: start_until_barrier(cluster, f"{name}-early", runs[name]), runs)))
        late = dict(zip(runs, pool.map(lambda name: start_until_barrier(cluster, f"{name}-late", runs[name]), runs)))
        cluster.call("cancel", early["stopping"])
        wanted = dict(zip(runs, pool.map(lambda name: let_through(cluster, f"{name}-early", early[name]), runs)))
        for name, result in wanted.items():
            if result.status != (CANCELLED if name == "stopping" else 0) or ("files" in runs[name] and not result.files):
                cannot_tell(f"under the old release, {name} ended with status {result.status}: {result.lines[-3:]}")
        publication = None if release is FIRST else Publication(cluster)
        tenants, config = tenants_of(cluster), SCRATCH / "tenant.toml"
        config.write_text(cluster.call("tenant", "token", "files-early", "--config")[1])
        if publication:
            suspend(cluster, late["suspended"])

        stop(cluster, cluster.nodes, how)
        cluster.call("cancel", late["stopping"], limit=2)
        stop(cluster, list(cluster.running), how)
        rig.BIN = NEW
        for command in cluster.commands.values():
            command[0] = NEW
        cluster.start(*cluster.commands)
        if not until(lambda: [node["state"] for node in cluster.listing("nodes")] == ["up"] * 3, 90):
            verdict(False, f"the cluster did not come up: {[cluster.log(name)[-300:] for name in ['head0', 'node0']]}")

        wrong = [] if tenants_of(cluster) == tenants and len(tenants) > len(runs) else ["the tenants have changed"]
        if publication:
            wrong += publication.faults()
            wrong += [] if state_of(cluster, late["suspended"]) == "suspended" else ["the suspended job has not stayed so"]
        for name, found in zip(runs, pool.map(lambda name: let_through(cluster, f"{name}-late", late[name]), runs)):
            mask = without_random_numbers if release is THIRD and name.startswith("survey") else lambda it: it
            wrong += difference(f"the running job {name}", mask(found), mask(wanted[name]))
            wrong += difference(f"the ended job {name}", result_of(cluster, early[name]), wanted[name])
        wrong += difference("what an old token reads", result_of(cluster, early["files"], config), wanted["files"])
        if cluster.call("logs", early["mail"], config=config)[0] != 125:
            wrong.append("an old token reads another tenant's job")
        for name in ["files", "mpi", "sdk"]:
            again = start_until_barrier(cluster, f"{name}-again", runs[name])
            wrong += difference(f"a new job of the old program {name}", let_through(cluster, f"{name}-again", again), wanted[name])
        print(*(f"{job['tenant']}: {job['reason']}" for job in cluster.listing("jobs") if job["state"] == "failed"), *wrong, sep="\n")
        verdict(not wrong, wrong[0] if wrong else f"{len(runs)} running jobs and {len(runs)} ended ones came through the upgrade whole")
