#!/usr/bin/env python3
"""compare-logging.py TIDEWATER PROGRAMS DESIGNS [WORKLOAD...]: one line for each run, on four nodes."""
import json, os, shutil, signal, subprocess as sp, sys, tempfile, time

exe, programs, designs, *chosen = sys.argv[1:]
SEISMIC = "seismic --width 256 --height 10800 --steps 4000"
WORK = {  # ranks, command, and the seconds after which one worker is killed
    "seismic": (4, SEISMIC, 0),
    "align": (4, "marrow --seed 1 --mean-kib 8000 --passes 300", 0),
    "named": (2, "pingpong 10000 8", 0),
    "any": (2, "pingpong 1500 8 any", 0),
    "bulk": (2, "pingpong 150 1000000", 0),
    "gossip": (4, "gossip 1500", 0),
    "farm": (4, "farm 4000 100000 1000", 0),
    "crowd": (1200, "farm 60000 20000 8", 0),
    "bystander": (6, "bystander --from NOW --until LATER --per-second 200 --logged", 0),
    "seismic-kill": (4, SEISMIC, 2.5),
    "gossip-kill": (4, "gossip 1500", 0.8),
    "crowd-kill": (1200, "farm 60000 20000 8", 1.5),
}

def cli(*args):
    return sp.run([exe, *map(str, args)], capture_output=True, text=True, timeout=60).stdout

def spent(pids):  # the nodes' CPU, their ended workers', and megabytes written
    stats = [open(f"/proc/{pid}/stat").read().rsplit(")")[1].split() for pid in pids]
    ticks = lambda at: sum(int(stat[at]) + int(stat[at + 1]) for stat in stats) / 100
    return ticks(11), ticks(13), sum(int(open(f"/proc/{p}/io").read().split()[3]) for p in pids) / 1e6

def run(name, nodes):
    ranks, command, kill_at = WORK[name]
    command = command.replace("NOW", str(time.time())).replace("LATER", str(time.time() + 5))
    program, *args = command.split()
    inputs = ["--input", f"{programs}/genome.index"] if name == "align" else []
    pids = [node["pid"] for node in nodes]
    before, began = spent(pids), time.time()
    job = cli("run", "--detach", "-n", ranks, *inputs, f"{programs}/{program}", "--", *args).strip()
    if name == "bystander":
        for rank in range(ranks):
            cli("move", job, "--rank", rank, "--to", nodes[rank % 2]["name"])
    if kill_at:
        time.sleep(kill_at)
        where = json.loads(cli("threads", job, "--json"))[-1]["node"]
        pid = next(node["pid"] for node in nodes if node["name"] == where)
        os.kill(int(open(f"/proc/{pid}/task/{pid}/children").read().split()[0]), signal.SIGKILL)
    try:
        status = sp.run([exe, "wait", job], capture_output=True, timeout=20).returncode
    except sp.TimeoutExpired:
        status = cli("cancel", job) and "" or "unfinished"
    took = time.time() - began
    time.sleep(0.7)
    cost, lines = [b - a for a, b in zip(before, spent(pids))], cli("logs", job).splitlines()
    said = lines[-1] if lines else ""
    if name == "bystander":
        us = sorted(int(t) for line in lines[:-1] for t in line.split()[-1].split(","))
        said = f"p50 {us[len(us) // 2]} us, p99 {us[len(us) * 99 // 100]} us"
    print(f"{name:13}{design:8}status {status} {took:5.1f} s  nodes {cost[0]:5.2f} workers {cost[1]:5.2f}"
          f" CPU-s  {cost[2]:5.0f} MB  load {os.getloadavg()[0]:.0f}  {said[:50]}", flush=True)

for design in designs.split(","):
    folder = tempfile.mkdtemp()
    os.environ.update(TIDEWATER_LOGGING=design, TIDEWATER_CONFIG=f"{folder}/admin.toml")
    flags = ["--nodes", "4", "--cpus", "1", "--memory", "4GiB", "--dir", folder]
    dev = sp.Popen([exe, "dev", *flags], stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    try:
        while len(nodes := json.loads(cli("nodes", "--json") or "[]")) < 4:
            time.sleep(0.3)
        for name in chosen or WORK:
            run(name, nodes)
    finally:
        dev.terminate(), dev.wait(), shutil.rmtree(folder)
