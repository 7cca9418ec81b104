"""P4, from the kernel's accounting.

share.py sample > FILE                        on each machine, for as long as the load runs
share.py load BINARY CONFIG PROBE FOLDER few|many|steady
share.py here BINARY FOLDER PORT few|many CPUS  all three steps, on four local nodes of so many CPUs each
share.py check FOLDER NODES CPUS FILE...       of so many nodes, with so many CPUs in all
share.py split FOLDER FILE...                 through faults: each tenant's part of what all of them got
"""
import collections, functools, json, os, subprocess, sys, time
from pathlib import Path

from audit import build, wait_until_up
from cluster import Cluster
from record import Client

sys.path.append(str(Path(__file__).resolve().parent.parent / "cases"))
from fair_share import Window, counters, part_left

# Weight, spinning threads, and the seconds at which they come and go.
LOADS = {"few": [(1, 200, 0, 130), (1, 2, 0, 130), (3, 3, 0, 130), (2, 1, 0, 130), (6, 40, 30, 95)],
         "many": [(1 + i % 5, [1, 2, 20][i % 3], 0, 100) for i in range(50)],
         "steady": [(weight, 24, 0, 420) for weight in (1, 2, 3)]}


def sample():
    """What the process that started this has also started counts as the cluster's, and all else as other programs."""
    at_first = counters(os.getppid())
    while True:
        for name, seconds in counters(os.getppid()).items():
            print(time.time(), "cores", name, seconds - at_first[name], flush=True)
        for process in Path("/proc").glob("[0-9]*"):
            try:
                words, stat = (process / "cmdline").read_text().split("\0"), (process / "stat").read_text()
            except OSError:
                continue
            if words[1:2] == ["worker"]:
                fields = stat.rsplit(")", 1)[1].split()
                print(time.time(), f"{fields[1]}/{process.name}", words[2], sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK"), flush=True)
        time.sleep(0.25)


def load(binary, config, probe, folder, kind):
    client, plan, jobs = Client(binary, config, folder), LOADS[kind], {}
    for i, (weight, *_) in enumerate(plan):
        client.call("tenant", "add", f"{kind}{i}", "--weight", weight)
    start = time.time()
    for at, i in sorted((at, i) for i, row in enumerate(plan) for at in row[2:]):
        time.sleep(max(0, start + at - time.time()))
        if i in jobs:
            client.note(gone=jobs[i])
            client.call("cancel", jobs[i])
        else:
            jobs[i] = client.call("run", "-d", "--tenant", f"{kind}{i}", "-n", plan[i][1], probe, "--", "spin")[1].strip()
            client.note(came=jobs[i], weight=plan[i][0], threads=plan[i][1])


def max_min(cpus, claims):
    shares, weights = {}, sum(c["weight"] for c in claims)
    for claim in sorted(claims, key=lambda c: c["threads"] / c["weight"]):
        shares[claim["came"]] = min(claim["threads"], cpus * claim["weight"] / weights)
        cpus, weights = cpus - shares[claim["came"]], weights - claim["weight"]
    return shares


def read(folder, files):
    """The jobs that came, when each went, and the CPU seconds of each in every second. Each node's are under its file and its process id."""
    events = [json.loads(line) for line in open(Path(folder) / "history.jsonl")]
    claims, gone = [e for e in events if "came" in e], {e["gone"]: e["end"] for e in events if "gone" in e}
    used, before = collections.defaultdict(collections.Counter), {}
    for file in files:
        for at, pid, job, seconds in (row for row in map(str.split, open(file)) if len(row) == 4):
            for name in [job, (file, pid.split("/")[0])] if job in gone else [job]:
                used[name][int(float(at))] += float(seconds) - before.get((file, pid, job), 0)
            before[file, pid, job] = float(seconds)
    return claims, gone, used


def split(folder, *files):
    """Needs no count of the CPUs that were up, so no second is left out. Every tenant must want more than its share."""
    claims, gone, used = read(folder, files)
    weights, worst = sum(c["weight"] for c in claims), 0
    starts = range(int(claims[-1]["end"]) + 1, int(min(gone.values())) - 60)
    got = {c["came"]: [sum(used[c["came"]][t] for t in range(s, s + 60)) for s in starts] for c in claims}
    for claim in claims:
        errors = [mine / sum(every) * weights / claim["weight"] - 1 for mine, *every in zip(got[claim["came"]], *got.values())]
        over = sum(abs(error) > 0.1 for error in errors)
        print(f"weight {claim['weight']}: {min(errors):+.1%} to {max(errors):+.1%}; {over} of {len(errors)} windows over 10%")
        worst = max(worst, *map(abs, errors))
    totals = [sum(every) / 60 for every in zip(*got.values())]
    print(f"worst error {worst:.1%}, of {min(totals):.2f} to {max(totals):.2f} CPUs")
    return worst > 0.1


def check(folder, nodes, cpus, *files):
    claims, gone, used = read(folder, files)
    seconds = range(int(claims[0]["end"]), int(max(gone.values())) + 1)
    due = {t: max_min(float(cpus), [c for c in claims if c["end"] <= t + 0.5 < gone[c["came"]]]) for t in seconds}
    threads, offer = {c["came"]: c["threads"] for c in claims}, float(cpus) / int(nodes)

    @functools.cache
    def window(s):
        mean = {name: sum(it[t] for t in range(s, s + 60)) / 60 for name, it in used.items()}
        dues = {job: it for job in threads if (it := sum(due[t].get(job, 0) for t in range(s, s + 60)) / 60)}
        workers = [it for name, it in mean.items() if isinstance(name, tuple)]
        each = [(offer, it) for it in workers + [0] * (int(nodes) - len(workers))]
        return Window({job: mean.get(job, 0) for job in dues}, dues, threads, each, len(os.sched_getaffinity(0)) * len(files), part_left(mean))

    is_broken = False
    for claim in claims:
        job = claim["came"]
        windows = [window(s) for s in range(int(claim["end"]) + 1, int(gone[job]) - 60)]
        errors = [it.got[job] / it.owed()[job] - 1 for it in windows]
        is_fair = all(it.is_fair(job) for it in windows)
        print(f"weight {claim['weight']}, {claim['threads']} threads: {min(errors):+.1%} to {max(errors):+.1%}{'' if is_fair else ', which is unfair'}")
        max(zip(errors, windows), key=lambda it: abs(it[0]))[1].report_excuse(job)
        is_broken |= not is_fair
    print(f"the host and other programs took {1 - part_left({name: sum(it.values()) for name, it in used.items()}):.1%} of each core")
    return is_broken


def here(binary, folder, port, kind, cpus):
    folder = Path(folder).resolve()
    probe = build("probe", folder)
    with Cluster(binary, folder / "cluster", int(port), heads=1, cpus=cpus) as cluster, open(folder / "samples", "w") as samples:
        wait_until_up(Client(binary, cluster.config, folder), 4)
        sampler = subprocess.Popen([sys.executable, __file__, "sample"], stdout=samples)
        load(binary, cluster.config, probe, folder, kind)
        sampler.kill()
    return check(folder, 4, 4 * float(cpus), samples.name)


if __name__ == "__main__":
    sys.exit({"sample": sample, "load": load, "check": check, "split": split, "here": here}[sys.argv[1]](*sys.argv[2:]))
