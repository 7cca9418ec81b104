"""The clients of a campaign. Each submits jobs, meddles with them, and records what it gets back."""
import json
import os
import random
import shutil
import subprocess
import time
import zlib
from pathlib import Path

from campaign_check import MAIL, SPAWN, describe, judge
from campaign_scene import (
    call,
    cluster,
    configs,
    expect,
    insist,
    is_over,
    listing,
    note,
    options,
    s3,
    shared,
    stopping,
)
from rig import BIN, SCRATCH, build, until

lossy = SCRATCH / "lossy.toml"
source, programs = Path(__file__).with_name("campaign_witness.c"), {}
for kind in "plain", "mpi", "spawn":
    programs[kind] = build(source, "-w", f"-DWITH_{kind.upper()}").rename(SCRATCH / kind)
programs["race"] = build(source.parent.with_name("wide") / "race.c", "-pthread")
(SCRATCH / "pipe.sh").write_text("""set -eo pipefail; t=${TIDEWATER_INDEX:-0}
for i in 1 2 3 4 5 6; do s=$(seq $((i * 9000)) | sort -r | gzip -1 | tee /tmp/z | gzip -d | md5sum); echo "$i $s" >> out.$t; echo "$t $i $s"; sleep 0.5; done
""")
(SCRATCH / "pool.py").write_text("""import hashlib, multiprocessing, os, time
def work(n):
    time.sleep(0.2)
    return hashlib.md5(str(list(range(n * 999))).encode()).hexdigest()
task = os.environ.get("TIDEWATER_INDEX", "0")
with multiprocessing.Pool(2) as pool, open("out." + task, "w") as file:
    for answer in pool.imap(work, range(24)):
        print(answer, file=file), print(task, answer, flush=True)
""")
(SCRATCH / "read.py").write_text("import glob, os, zlib\nfor name in glob.glob('j*/*'): print(os.path.basename(name), zlib.crc32(open(name, 'rb').read()))\n")
scripts = []
# -S keeps out what a site's Python reads as it starts, which a detached job would have to name.
for command, name, tools in (["bash"], "pipe.sh", "seq sort gzip tee md5sum sleep"), (["/usr/bin/python3", "-S"], "pool.py", ""):
    native = subprocess.check_output([*command, name], cwd=SCRATCH, text=True)
    (SCRATCH / "out.0").unlink()
    scripts.append(([*(f"--with={it}" for it in tools.split()), "--input", name, command[0], "--", *command[1:], name], [line[2:] for line in native.splitlines()]))
# A job that runs after another finds that one's files, and would add to its diaries. So it has folders of its own.
LATER = SCRATCH / "later"
shutil.copytree(SCRATCH / "local", LATER / "local")
for name in "pipe.sh", "pool.py":
    shutil.copy(SCRATCH / name, LATER)


def choose(dice, name, kinds, top=SCRATCH):
    kind = dice.choice(kinds.split(","))
    spec, words = {"kind": kind, "folder": str(top), "ranks": 1, "tight": options.tight}, ["--name", name, "--checkpoint-every", dice.choice(["1s", "3s", "60s", "never"])]
    if dice.random() < 0.3:
        spec.update(indices=list(range(dice.randrange(3), dice.randint(3, 6))), most=dice.randint(2, 3))
        spec["array"] = f"{spec['indices'][0]}-{spec['indices'][-1]}%{spec['most']}"
        words += ["--array", spec["array"]]
    if dice.random() < 0.15:
        spec["time"] = dice.choice([1, 3, 6])
        words += ["--time", f"{spec['time']}s"]
    if dice.random() < 0.4:
        spec["output"] = dice.choice([f"s3://bucket/{name}/", f"file://{shared}/{name}/"])
        words += ["--output", spec["output"]]
    words += dice.choice([[], ["--queue"], ["--queue"], ["--queue", "--reserve", "30MiB"][:1 if kind == "spawn" else 3]])
    if kind == "script":
        more, spec["due"] = dice.choice(scripts)
        return spec, words + more
    if kind == "race":
        spec["links"], pause_us = dice.choice([(300, 30000), (1500, 8000), (4000, 500), (4000, 0)])
        return spec, words + ["--cpus", 2, programs[kind], "--", spec["links"], pause_us]
    ways = dice.getrandbits(15) & ~SPAWN | {"spawn": SPAWN, "mpi": MAIL}.get(kind, 0)
    rounds, nap = dice.choice([(20, 0), (40, 50), (60, 100), (200, 10), (30, 300)])
    blocks = dice.choice([20000, 50000]) * (dice.random() < options.large)
    rounds, heap = min(rounds, 60) if blocks or kind == "spawn" else rounds, dice.choice([100, 2000, options.heap])
    spec.update(ranks=dice.choice([1, 2, 2, 3] if spec.get("array") else [1, 2, 3, 5]), ways=ways, rounds=rounds, blocks=blocks, fail=dice.randint(1, rounds) * (dice.random() < 0.15))
    if blocks == 20000:
        words, heap = words + ["--memory", "40MiB"], 100
    if kind != "spawn":
        words += dice.choice([[], [], ["--recovery", "job"], ["--recovery", "thread"]])
    table = dice.choice([None, None, "table", "s3://bucket/table", f"file://{shared}/table"])
    words += ["--input", table] * bool(table)
    # Children open the table if there is one, and a detached job fails on a file that is there and was not named.
    spec["folder"] = str(top / "local" if table == "table" else top)
    return spec, words + ["-n", spec["ranks"], programs[kind], "--", rounds, ways, heap, blocks, nap, spec["fail"]] + ["table"] * bool(table)


def files_in(folder):
    return {str(path.relative_to(folder)): describe(path) for path in sorted(folder.glob("*")) if path.is_file() and path.name[0] != "."}


def fetch(job, config):
    reply = insist("fetch", "--overwrite", "--output-dir", folder := SCRATCH / f"fetched-{job}", job, config=config, limit=90)
    files = files_in(folder)
    shutil.rmtree(folder, ignore_errors=True)
    return reply, files


def submit(name, spec, words, config):
    start = time.time()
    status, said, err = call("run", "--detach", *words, config=config, limit=120, cwd=spec.get("folder"))
    if "--help" in err:
        note(**{"is": "note"}, promise="client", why=f"{words} are not understood: {err}")
    if status != 0:
        return time.sleep(1)
    job = said.strip()
    with open(SCRATCH / f"{job}.out", "w") as followed:
        follower = subprocess.Popen([BIN, "logs", "-f", job], env=os.environ | {"TIDEWATER_CONFIG": str(config)}, stdin=subprocess.DEVNULL,
                                    stdout=followed, stderr=subprocess.DEVNULL)
    return {"is": "job", "id": job, "name": name, "spec": spec, "words": " ".join(map(str, words)), "began": start, "asked": [], "follower": follower}


def meddle(dice, entry, config, may_cancel=True):
    job, spec, will_cancel = entry["id"], entry["spec"], may_cancel and dice.random() < options.cancel
    for _ in range(dice.randint(0, options.steps)):
        time.sleep(dice.random() * options.pace)
        target = f"{job}_{dice.choice(spec['indices'])}" if spec.get("array") else job
        if dice.random() < 0.55:
            node, rank, asker = dice.choice(cluster.nodes), dice.randrange(spec["ranks"]), dice.choice([config, None])
            if expect("move", "move", target, "--to", node, *dice.choice([[], ["--rank", rank]]), config=asker) == 0 and not asker and (away := [it for it in listing("threads", target) if it["rank"] == rank and it["state"] == "running" and it["node"] != node]):
                note(**{"is": "odd"}, id=job, why=f"after a move to {node}: {away}")
        else:
            target = dice.choice([job, target])
            status = expect("suspension", "suspend", target, config=config) if dice.random() < 0.6 else call("suspend", target, config=config, limit=dice.choice([0.05, 0.3]))[0]
            is_on_disk, since = status == 0, time.time()
            if is_on_disk and dice.random() < 0.5 and (awake := [it for it in listing("threads", target) if it["state"] in ("running", "moving", "starting")]):
                note(**{"is": "odd"}, id=job, why=f"threads are awake after suspend: {awake}")
            time.sleep(dice.random() * options.pace)
            entry.setdefault("suspended", []).extend([(target.partition("_")[2], since, time.time())] * is_on_disk)
            if will_cancel and dice.random() < 0.3:
                entry["asked"].append("cancel")
                return insist("cancel", job, config=config)
            insist("resume", target, config=config)
    if will_cancel:
        time.sleep(dice.random() * options.pace)
        target = dice.choice([job, f"{job}_{dice.choice(spec['indices'])}"]) if spec.get("array") else job
        for request in dice.choice([["cancel"]] * 6 + [["cancel", "cancel"], ["cancel --force"]]):
            entry["asked"].append(request)
            if call(*request.split(), target, config=config, limit=100)[0] != 0:
                entry["asked"].append(request)
                insist(*request.split(), target, config=config)


def finish(entry, config):
    job, spec, follower = entry["id"], entry["spec"], entry.pop("follower")
    while (waited := call("wait", job, config=config, limit=60))[0] in (None, 125) and not is_over():
        infos = [it for it in listing("jobs", "--name", entry["name"], config=config) if it["exit_status"] is None]
        if not infos:
            waited = insist("wait", job, config=config)
            break
        note(**{"is": "slow"}, id=job, info=infos[0], threads=listing("threads", job))
        print(time.strftime("%T"), "slow", job, round(time.time() - entry["began"]), infos[0]["state"], infos[0]["progress"], infos[0]["waiting"], flush=True)
    twins = listing("jobs", "--name", entry["name"], config=config)
    entry.update(wait=waited, ended=time.time(), twins=len(twins), info=next((it for it in twins if it["id"] == job), None))
    if spec.get("output"):
        entry["published"] = files_in((s3.bucket if spec["output"][0] == "s" else shared) / entry["name"])
    entry.update(tasks=listing("jobs", job, config=config), logs=insist("logs", job, config=config))
    if spec["kind"] == "race":
        entry["task_logs"] = {str(it): insist("logs", f"{job}_{it}", config=config)[1] for it in spec.get("indices", [])}
    entry["fetch"], entry["files"] = fetch(job, config)
    if not until(lambda: follower.poll() is not None, 60):
        follower.kill()
        note(**{"is": "note"}, id=job, promise="logs", why="logs -f did not end")
    entry["followed"] = [follower.wait(), (SCRATCH / f"{job}.out").read_text()]


def remove(entry, config):
    job = entry["id"]
    if entry["info"] and entry["info"]["exit_status"] is not None:
        files = fetch(job, config)[1]
        entry["again"] = {"logs": zlib.crc32(insist("logs", job, config=config)[1].encode()), "files": {name: it["crc"] for name, it in files.items()}, "status": insist("wait", job, config=config)[0]}
    note(**entry)
    if not list(judge(json.loads(json.dumps(entry)))) and insist("rm", job, config=config)[0] == 0 and listing("jobs", "--name", entry["name"]):
        note(**{"is": "note"}, id=job, promise="removal", why="it is listed after rm")
    for folder in s3.bucket, shared:
        shutil.rmtree(folder / entry["name"], ignore_errors=True)


def client(number, kinds):
    dice, kept, count = random.Random(f"{options.seed} {number}"), [], 0
    config = lossy if number == 0 else list(configs.values())[number % len(configs)]
    while not stopping.is_set():
        name = f"j{number}x{(count := count + 1)}"
        spec, words = choose(dice, name, kinds)
        if not (entry := submit(name, spec, words, config)):
            continue
        second = None
        if dice.random() < 0.3:
            other, words = choose(dice, name + "b", kinds, LATER)
            if spec.get("output"):
                other, words = {"kind": "reader", "tight": options.tight}, ["--name", name + "b", "--input", spec["output"], "/usr/bin/python3", "--", "-S", "read.py"]
            second = submit(name + "b", other, ["--after", entry["id"], *words], config)
        meddle(dice, entry, config)
        finish(entry, config)
        if second:
            finish(second, config)
            second["before"], second["spec"]["doomed"] = entry["info"], entry["wait"][0] != 0
            if second["spec"]["kind"] == "reader":
                second["spec"]["due"] = [f"{name} {it['crc']}" for name, it in entry["files"].items()]
        for old in kept:
            remove(old, config)
        kept = [it for it in (entry, second) if it]
    for old in kept:
        remove(old, config)


def specimens():
    """Once the faults are over, it runs two plain jobs to their ends. Their records are then doctored, to test the judge."""
    stopping.wait()
    config = configs["marrow"]
    for spec, words in [({"kind": "plain", "ways": 0, "rounds": 20, "blocks": 20000}, [programs["plain"], "--", 20, 0, 100, 20000, 0, 0]),
                        ({"kind": "race", "links": 300}, ["--cpus", 2, programs["race"], "--", 300, 0])]:
        for attempt in range(100):
            name = f"specimen-{spec['kind']}{attempt}"
            if entry := submit(name, spec | {"ranks": 1, "tight": 0}, ["--name", name, "--queue", *words], config):
                finish(entry, config)
                remove(entry, config)
                break
