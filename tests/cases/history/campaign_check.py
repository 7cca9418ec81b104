"""Judges the record of a campaign. Each objection names a promise, by a word, and says how it was broken."""
import copy
import zlib
from itertools import groupby, pairwise

MAIL, ANY, SAVE, SPAWN, FORK, LONG_MAIL, REGROW, PTHREAD, LOUD, QUIET, MAP = (1 << i for i in range(11))
ALL = (1 << 64) - 1
ONES, RAMP = sum(1 << 64 * i for i in range(125)), sum(i << 64 * i for i in range(125))


def mix(x):
    x = (x + 0x9e3779b97f4a7c15) & ALL
    x = ((x ^ x >> 30) * 0xbf58476d1ce4e5b9) & ALL
    x = ((x ^ x >> 27) * 0x94d049bb133111eb) & ALL
    return x ^ x >> 31


def describe(path):
    """A small file's text, or a large one's runs of blocks. The tag 2 marks a block that is no write's."""
    data = path.read_bytes()
    about = {"bytes": len(data), "crc": zlib.crc32(data)}
    if not path.name.startswith("big."):
        return about | {"text": data[:300000].decode(errors="replace")}
    tags = (tag_of(data[at:at + 1000], at // 8) for at in range(0, len(data) - 999, 1000))
    return about | {"runs": [(tag, len(list(run))) for tag, run in groupby(tags)]}


def tag_of(block, first_word):
    """A write fills each word with its tag plus the word's place in the file."""
    first, words = int.from_bytes(block[:8], "little"), int.from_bytes(block, "little")
    return 0 if not words else (first - first_word) & ALL if words == first * ONES + RAMP else 2


def changed(tags, x, most):
    count = 1 + mix(x + 2) % 1500
    at = mix(x + 3) % (most - count)
    if mix(x + 1) % 16 == 0:
        end = most // 2 + at // 2
        return tags[:end] + [0] * (end - len(tags))
    return tags[:at] + [0] * (at - len(tags)) + [x] * count + tags[at + count:]


def judge_witness(job, task, status, lines, files, whole):
    spec = job["spec"]
    ranks, ways, diaries = spec["ranks"], spec["ways"], {}
    for rank in range(ranks):
        who = f"task {task} rank {rank}"
        shown = [line for line in lines if line.startswith(f"L {task} {rank} ")]
        rounds = [int(line.split()[3]) for line in shown]
        if rounds != [16 * i + 15 if ways & QUIET else i for i in range(len(shown))]:
            yield "output", f"{who}: lines are lost or repeated: {rounds}"
            continue
        ends = [line for line in lines if line.startswith(f"Z {task} {rank} ")]
        if len(ends) > 1 or (status == 0 and not ends):
            yield "output", f"{who}: {len(ends)} last lines"
        diary = files.get(f"diary.{task}.{rank}", {}).get("text", "").splitlines() if whole else [] if ways & QUIET else shown
        if whole and any(diary[n:n + 1] != [line] for n, line in zip(rounds, shown)):
            yield "files", f"{who}: the diary of {len(diary)} lines lacks some that were shown, up to round {rounds[-1]}"
        if whole and not ways & QUIET and len(diary) > len(shown) + 1:
            yield "files", f"{who}: the diary has {len(diary)} lines, but {len(shown)} were shown"
        if whole and status == 0 and len(diary) != spec["rounds"]:
            yield "files", f"{who}: the diary has {len(diary)} lines"
        rows = diaries[rank] = [[int(word, 16) for word in line.split()[4:]] for line in diary]
        x = 0
        for n, (before, time, got, kid, total, after) in enumerate(rows):
            if before != x or after != mix(x ^ time ^ got ^ kid ^ total) | 1:
                yield "one history", f"{who}: round {n} belongs to another history"
            if not job["began"] - 2 < time / 1e9 < job["ended"] + 2:
                yield "clocks", f"{who}: round {n} saw the time {time / 1e9}"
            if any(which in ("", str(task)) and start + 0.1 < time / 1e9 < end - 0.1 for which, start, end in job.get("suspended", [])):
                yield "suspension", f"{who}: round {n} ran while the job was suspended"
            x = after
        errors = [line.split()[3:] for line in job["logs"][2].splitlines() if line.startswith(f"E {task} {rank} ")]
        due = [[str(n), f"{row[5]:x}"] for n, row in enumerate(rows) if n % 4 == 0 and ways & LOUD]
        if whole and (errors != due[:len(errors)] or len(errors) < len(due) - (status != 0)):
            yield "output", f"{who}: standard error has {len(errors)} lines of {len(due)}, or others"
        for n, (row, following) in enumerate(pairwise(rows)):
            if ways & SPAWN and row[5] % 5 == 0 and whole:
                said = [line.split()[4] for line in lines if line.startswith(f"C {task} {rank} {n} ")]
                if len(said) != 1 or int(said[0], 16) >> 16 != following[3] >> 16:
                    yield "children", f"{who}: the child of round {n} printed {said} and returned {following[3]:x}"
                elif files.get(f"child.{task}.{rank}.{n}", {}).get("text") != said[0]:
                    yield "files", f"{who}: the file of the child of round {n} is wrong or missing"
        if spec["blocks"] and rank < 2 and whole and rows:
            old = new = []
            for row in rows:
                old, new = new, changed(new, row[5], spec["blocks"])
            if status == 0 or rounds[-1:] == [len(rows) - 1]:
                old = new
            tags = [tag for tag, count in files.get(f"big.{task}.{rank}", {}).get("runs", []) for _ in range(count)]
            odd = [i for i, tag in enumerate(tags) if tag not in (*new[i:i + 1], *(old[i:i + 1] or [0]))]
            if len(odd) > (old is not new) or not min(len(old), len(new)) <= len(tags) <= max(len(old), len(new)):
                yield "large files", f"{who}: the large file has {len(tags)} blocks of {len(new)}, and {len(odd)} are wrong, from {odd[:1]}"
    for rank, rows in diaries.items():
        sent = diaries.get((rank - 1) % ranks, [])
        for n, row in enumerate(rows[1:] if ways & MAIL and ranks > 1 else []):
            if (n >= len(sent) and whole) or (n < len(sent) and sent[n][5] != row[2]):
                yield "mail", f"task {task} rank {rank}: its message of round {n} is not in its sender's diary of {len(sent)} lines"
                break


def judge_race(job, task, status, whole):
    """No two runs of wide/race.c print the same chain, so a line of a history that was undone shows."""
    shown = (job["logs"][1] if task is None else job["task_logs"][str(task)]).splitlines()
    name, chain = f"chain{'' if task is None else task}.txt", 0
    for n, line in enumerate(shown):
        said = line.split()
        chain = ((chain ^ int(said[1], 16)) * 0x9e3779b97f4a7c15 + 1) & ALL if len(said) == 3 else 0
        if said[::2] != [str(n), f"{chain:x}"]:
            yield "one history", f"task {task}: line {n} is {line!r}, which does not follow from those before"
            break
    if status == 0 and len(shown) != job["spec"]["links"]:
        yield "output", f"task {task} showed {len(shown)} lines"
    # Each line goes to the file just after it has been printed.
    kept = job["files"].get(name, {}).get("text", "").splitlines()
    if whole and kept not in (shown, shown[:len(shown) - (status != 0)]):
        yield "files", f"task {task}: {len(shown)} lines were shown, and the file has {len(kept)}, or others"
    if "published" in job and job["published"].get(name) != (job["files"].get(name) if status == 0 else None) and whole and "cancel --force" not in job["asked"]:
        yield "publishing", f"task {task} ended with {status}, and published {list(job['published'])}"


def judge_folder(entry):
    if entry["gave_up"]:
        return
    # A fetch may fail to say that its user's edit was in the way.
    refused = [it for it in [entry.get("fetch", [0]), *entry["again"]] if it[0] != 0 and not (it[0] == 125 and "edited.job-" in it[2])]
    if "run" in entry and entry["run"][:2] != [0, entry["due"][0]]:
        yield "late files", f"an attached run gave {entry['run'][0]}, or other output than its native run: {entry['run'][2][-400:]}"
    elif len(entry["jobs"]) != len(entry["due"]):
        yield "one job", f"{len(entry['due'])} submissions made {len(entry['jobs'])} jobs"
    elif failed := [it for it in entry["waits"] if it[0] != 0]:
        yield "survival", f"a job gave {failed[0]}"
    elif entry["logs"] != entry["due"]:
        yield "native answer", f"the jobs printed {[it[-300:] for it in entry['logs']]}, and natively {[it[-300:] for it in entry['due']]}"
    elif refused:
        yield "fetch", f"it gave {refused[0]}"
    elif entry["differences"]:
        yield "changes", f"natively and as jobs: {entry['differences']}"
    elif entry["changed_again"]:
        yield "changes", f"fetching again changed {entry['changed_again']}"


def judge_job(job):
    spec, info, asked = job["spec"], job["info"], job["asked"]
    if info is None or info["exit_status"] is None:
        yield "records" if info is None else "progress", f"it is gone, or never ended: {info}"
        return
    (logged, out, err), (fetched, _, fetch_err), files = job["logs"], job["fetch"], job["files"]
    cancels, forced = sum(it.startswith("cancel") for it in asked), "cancel --force" in asked
    if job["twins"] > 1:
        yield "one job", f"one submission made {job['twins']} jobs"
    if job["wait"][0] != info["exit_status"]:
        yield "status", f"wait gave {job['wait']} for a job with status {info['exit_status']}"
    if logged != 0:
        yield "output", f"logs failed: {err[-300:]}"
        return
    if job["followed"][0] == 0 and job["followed"][1] != out or not out.startswith(job["followed"][1]):
        yield "output", f"the follower saw {len(job['followed'][1])} bytes, and the log has {len(out)} or others"
    hurried = forced or cancels > 1 or (cancels and (spec.get("fail") or spec.get("time") or spec["tight"]))
    whole = fetched == 0 and not info["undelivered_threads"]
    if not whole and not hurried:
        yield "fetch", f"fetch gave {fetched}, with {info['undelivered_threads']} threads undelivered: {fetch_err[-300:]}"
    if job.get("again") not in (None, {"logs": zlib.crc32(out.encode()), "files": {name: it["crc"] for name, it in files.items()}, "status": info["exit_status"]}):
        yield "records", f"later it gave other output, files or status: {str(job['again'])[:300]}"
    tasks = job["tasks"] if spec.get("array") else [info]
    if spec.get("array"):
        failed = [it["exit_status"] for it in tasks if it["state"] == "failed"]
        due = max(failed) if failed else 130 if any(it["state"] == "cancelled" for it in tasks) else 0
        if [it["task"] for it in tasks] != spec["indices"] or info["exit_status"] not in (due, 130 if cancels else due, 125 if spec.get("doomed") else due):
            yield "arrays", f"the array gave {info['exit_status']} for {[it['exit_status'] for it in tasks]}"
        spans = [(it["started_at"], it["ended_at"]) for it in tasks if it["started_at"]]
        if any(sum(a <= start < b for a, b in spans) > spec["most"] for start, _ in spans):
            yield "arrays", "more tasks ran at once than the limit"
    if (before := job.get("before")) and info["started_at"] and (before["exit_status"] != 0 or info["started_at"] < before["ended_at"] - 0.01):
        yield "dependencies", "it started though the job before it had not succeeded"
    lines = out.splitlines()
    if job.get("task_logs") and sorted(lines) != sorted("".join(job["task_logs"].values()).splitlines()):
        yield "output", "the array's log is not made of its tasks' logs"
    for it in tasks:
        task, status = it["task"] or 0, it["exit_status"]
        allowed = {3 + task % 7 if spec.get("fail") and task % 3 == 0 else 0}
        allowed |= {130} if cancels else set()
        allowed |= {124} if spec.get("time") and it["running_s"] > spec["time"] - 5.5 else set()  # A new leader lacks the last 5 s.
        allowed |= {125, 130} if spec.get("doomed") else set()
        allowed |= {12} if spec["tight"] else set()
        if status not in allowed and not (spec["tight"] and "quota" in err + str(it["reason"])):
            yield "survival", f"task {task} ended with {status}: {it['reason']} {[l for l in err.splitlines() if not l.startswith('E ')][-3:]}"
        if it["started_at"] and it["running_s"] > it["ended_at"] - it["started_at"] + 2:
            yield "accounts", f"task {task} ran for {it['running_s']} s of {it['ended_at'] - it['started_at']}"
        if spec["kind"] == "script":
            if status == 0 and ([l for l in lines if l.startswith(f"{task} ")] != [f"{task} {l}" for l in spec["due"]] or (whole and files.get(f"out.{task}", {}).get("text", "").splitlines() != spec["due"])):
                yield "native answer", f"task {task} gave another answer than it does natively"
        elif spec["kind"] == "race":
            yield from judge_race(job, it["task"], status, whole and not (forced and status != 0))
        elif spec["kind"] == "reader":
            if status == 0 and sorted(lines) != sorted(spec["due"]):
                yield "inputs", f"it read {sorted(lines)}, and not {sorted(spec['due'])}"
        else:
            yield from judge_witness(job, task, status, lines, files, whole and not (forced and status != 0))
        if "published" in job:
            own = lambda found, task=task: {name: f["crc"] for name, f in found.items() if name.split(".")[1] == str(task)}
            if status == 0 and whole and own(job["published"]) != own(files):
                yield "publishing", f"task {task} published {own(job['published'])}, and has {own(files)}"
            if status != 0 and own(job["published"]) and not forced:
                yield "publishing", f"task {task} ended with {status}, and published {own(job['published'])}"


def judge(entry):
    """Yields the promise and the reason of each objection."""
    if entry["is"] == "job":
        yield from judge_job(entry)
    elif entry["is"] == "folder":
        yield from judge_folder(entry)
    elif entry["is"] == "note":
        yield entry["promise"], entry["why"]
    elif entry["is"] == "call" and ("panicked" in entry["err"] or (entry["status"] or 0) < 0):
        yield "client", f"the command line crashed: {entry}"
    elif entry["is"] == "end":
        for tenant in entry["tenants"]:
            if tenant["threads"] or tenant["memory_bytes"]:
                yield "quota", f"quota has leaked: {tenant}"
        for node in entry["nodes"]:
            if node["threads"] or node["memory_bytes"]:
                yield "memory", f"{node['name']} keeps {node['threads']} threads and {node['memory_bytes']} bytes"
        if entry["health"][0] != 0:
            yield "health", f"health never came back: {entry['health']}"
        for line in entry["alarms"]:
            yield "progress", line


def overlooked_damage(entries):
    """Doctors a sound job's record in many ways, and yields each way to which the judge does not object."""
    def edit_lines(change):
        def doctor(job):
            job["logs"][1] = job["followed"][1] = "".join(change(job["logs"][1].splitlines(True)))
        return doctor
    first = lambda job, start: next(it for name, it in job["files"].items() if name.startswith(start))
    doctors = {
        "a lost line": edit_lines(lambda lines: lines[1:]), "a repeated line": edit_lines(lambda lines: lines[:1] + lines),
        "a line of another history": edit_lines(lambda lines: [lines[0][:-2] + "0\n", *lines[1:]]),
        "a line taken back": lambda job: job["followed"].__setitem__(1, "L other\n"),
        "an old diary": lambda job: first(job, "diary").update(text="".join(first(job, "diary")["text"].splitlines(True)[:-1])),
        "a wrong chunk": lambda job: first(job, "big")["runs"][-1].__setitem__(0, 5),
        "a short file": lambda job: first(job, "big")["runs"].pop(),
        "a wrong status": lambda job: job["info"].update(exit_status=125), "a twin": lambda job: job.update(twins=2)}
    racing = {name: doctors[name] for name in ("a lost line", "a repeated line", "a line taken back")} | {
        "a line of another history": edit_lines(lambda lines: ["0 0 2\n", *lines[1:]]),
        "an old file": lambda job: first(job, "chain").update(text="".join(job["logs"][1].splitlines(True)[:-1]))}
    for kind, ways in ("plain", doctors), ("race", racing):
        sound = next(it for it in entries if it["is"] == "job" and it["name"].startswith(f"specimen-{kind}"))
        for name, doctor in ways.items():
            doctor(job := copy.deepcopy(sound) | {"again": None})
            if not list(judge(job)):
                yield f"{name} in a {kind} job"
    for way in {it["way"] for it in entries if it["is"] == "folder"}:
        sound = next(it for it in entries if it["is"] == "folder" and it["way"] == way and not it["gave_up"])
        for name, value in {"logs": ["other"], "waits": [[125]], "again": [[125, "", ""]], "differences": {"log": ["a", None]}, "changed_again": ["log"]}.items():
            if not list(judge(sound | {name: value})):
                yield f"wrong {name} of a folder"


def objections(entries):
    yield from ((entry.get("id"), *it) for entry in entries for it in judge(entry))
    jobs = {entry["id"]: entry["tasks"] for entry in entries if entry["is"] == "job"}
    jobs |= {job: tasks for entry in entries if entry["is"] == "folder" for job, tasks in entry["tasks"].items()}
    for end in (entry for entry in entries if entry["is"] == "end"):
        for used in end["usage"] if {it["id"] for it in end["jobs"]} <= set(jobs) else []:
            ran = [it for tasks in jobs.values() for it in tasks if it["tenant"] == used["tenant"] and it["started_at"]]
            if len(ran) != used["jobs"] or abs(sum(it["cpu_seconds"] for it in ran) - used["cpu_seconds"]) > 0.1:
                yield None, "accounts", f"{used} is not the sum of its {len(ran)} jobs"
