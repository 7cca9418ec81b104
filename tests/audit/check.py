"""Checks a folder that record.py wrote. With --prove, also plants faults in it that must be caught."""
import collections, copy, json, sys
from pathlib import Path

LAST = 2**64 - 1


def mix(h, x):
    h = (h ^ x) * 0x9E3779B97F4A7C15 & LAST
    return h ^ h >> 29


def parse(text):
    """Each thread's lines, as [number, kind, a, b, c, hash]."""
    threads = collections.defaultdict(list)
    for line in text.splitlines():
        who, number, kind, *values = line.split()
        threads[int(who, 16)].append([int(number, 16), kind, *(int(v, 16) for v in values)])
    return dict(threads)


def check_threads(threads, ranks):
    sent, received = collections.defaultdict(list), collections.defaultdict(list)
    born, joined = [], []
    for who, lines in threads.items():
        running = secret = 0
        forked = False
        for index, (number, kind, a, b, c, claimed) in enumerate(lines):
            running = mix(mix(mix(mix(running, ord(kind)), a), b), c)
            if (number, claimed) != (index, running) and not forked:
                forked = True
                yield f"P1: thread {who}'s output is not one history at line {index}"
            if kind == "S":
                sent[who, a].append((b, c))
            elif kind == "R":
                received[a, who].append((b, c))
            elif kind == "K":
                born.append((a, who, b, c))
            elif kind == "J":
                joined.append((who, a, b, c))
            elif kind in "CE":
                if (b if kind == "C" else a) != secret:
                    yield f"P2: thread {who} forgot what it checkpointed before line {index}"
                secret = c
    for pair in sent.keys() | received.keys():
        if sent[pair] != received[pair]:
            yield f"P3: {pair} sent {len(sent[pair])} messages and received {len(received[pair])}, not the same"
    if sorted(born) != sorted(joined):
        yield f"spawn: {len(born)} children ran and {len(joined)} were joined, not the same"
    for rank in range(ranks):
        if rank not in threads or threads[rank][-1][1] != "E":
            yield f"output: rank {rank}'s does not end"


def load(folder):
    events = [json.loads(line) for line in open(folder / "history.jsonl")]
    return events, {str(p.relative_to(folder)): p.read_text() for p in folder.glob("*.*") if p.is_file()} | {
        str(p.relative_to(folder)): p.read_text() for p in folder.glob("*.files/**/*") if p.is_file()}


def check(events, files, counts):
    calls = [e for e in events if "args" in e]
    last = {tuple(e["args"]): e for e in calls}
    runs = [e for e in calls if e["args"][0] == "run"]
    jobs = {e["out"].strip(): int(e["args"][3]) for e in runs if e["status"] == 0}
    counts.update(calls=len(calls), jobs=len(jobs), faults=sum("fault" in e for e in events))
    for e in calls:
        counts[f"{e['args'][0]}:{e['status']}"] += 1
        if e["status"] == 125 and not e["err"].strip():
            yield f"status: {e['args']} failed without a reason"
        if e["args"][0] == "threads" and e["status"] == 0:
            ids = [t["id"] for t in json.loads(e["out"])]
            if len(ids) != len(set(ids)):
                yield f"P1: a thread is listed twice at {e['end']}"
        if e["args"][0] == "wait" and e["status"] not in (0, 125, None):
            yield f"status: {e['args']} gave {e['status']}: {e['err']}"
    for job, ranks in jobs.items():
        wait, log = last["wait", job], files[f"{job}.log"]
        for name, seen in files.items():
            if name.startswith(f"{job}.seen") and not log.startswith(seen):
                yield f"durable: {name} was shown to a client, and is not how the log now starts"
        if wait["status"] != 0:
            yield f"finish: job {job} has status {wait['status']}: {wait['err']}"
            continue
        threads = parse(log)
        counts.update("line " + line[1] for lines in threads.values() for line in lines)
        yield from (f"{fault} ({job})" for fault in check_threads(threads, ranks))
        for rank in range(ranks):
            if rank in threads and files.get(f"{job}.files/end-{rank}") != f"{threads[rank][-1][5]:x}":
                yield f"durable: job {job} lacks the right file of rank {rank}"
    listed = {j["id"] for j in json.loads(last["jobs", "--json"]["out"] or "[]")}
    if jobs.keys() - listed:
        yield f"durable: confirmed jobs are gone: {jobs.keys() - listed}"
    earlier = set(next((e["earlier_jobs"] for e in events if "earlier_jobs" in e), []))
    if len(listed - earlier) > len(runs):
        yield f"once: {len(runs)} submissions made {len(listed - earlier)} jobs"
    tenants = last["tenant", "list", "--json"]["out"]
    for e in calls:
        if e["args"][:2] == ["tenant", "add"] and e["status"] == 0 and f'"{e["args"][2]}"' not in tenants:
            yield f"durable: the confirmed tenant {e['args'][2]} is gone"


def prove(events, files):
    """Yields each planted fault that went unnoticed."""
    job, ranks = next((e["out"].strip(), int(e["args"][3])) for e in events
                      if e.get("args", [0])[0] == "run" and e["status"] == 0
                      and files[e["out"].strip() + ".log"].count(" C ") > 40)
    good = parse(files[job + ".log"])

    def first(lines, kind):
        return next(i for i, line in enumerate(lines) if line[1] == kind)

    def swap(lines):
        i = first(lines, "R")
        j = next(j for j in range(i + 1, len(lines)) if lines[j][1:3] == lines[i][1:3])
        lines[i], lines[j] = lines[j], lines[i]

    def alter(kind):
        return lambda lines: lines[first(lines, kind)].__setitem__(4, 1)

    def repeat(kind):
        return lambda lines: lines.insert(first(lines, kind), list(lines[first(lines, kind)]))

    for promise, plant in [("P1", repeat("S")), ("P2", alter("C")), ("P3", repeat("R")), ("P3", swap),
                           ("P3", alter("S")), ("P3", lambda lines: lines.pop(first(lines, "R"))),
                           ("spawn", repeat("J")), ("output", list.pop)]:
        threads = copy.deepcopy(good)
        plant(threads[0])
        if not any(fault.startswith(promise) for fault in check_threads(threads, ranks)):
            yield f"checker: a planted fault against {promise} was missed"
    ghost = dict(args=["tenant", "add", "ghost"], status=0)
    for more, changed in [([ghost], {}), ([], {job + ".seen0": "x"}), ([], {job + ".files/end-0": ""})]:
        if not any(f.startswith("durable") for f in check(events + more, files | changed, collections.Counter())):
            yield "checker: a planted loss was missed"


def main(folder, proving):
    events, files = load(Path(folder))
    counts = collections.Counter()
    faults = list(check(events, files, counts))
    if proving and not faults:
        faults = list(prove(events, files))
    print(dict(sorted(counts.items())))
    print("\n".join(faults) or "no violation")
    return bool(faults)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], "--prove" in sys.argv))
