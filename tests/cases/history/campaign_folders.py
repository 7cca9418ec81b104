"""The clients of a campaign whose jobs change a folder. Each runs the same random scripts natively, and records both outcomes.

A job is attached, and gets its files late. Or it is a chain of detached ones, each `--after` the last, with an array in the middle."""
import os
import random
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parent.with_name("changes")))
from campaign_clients import meddle
from campaign_scene import (
    UNREACHABLE,
    call,
    configs,
    insist,
    is_over,
    listing,
    note,
    stopping,
)
from change_rig import WORK, differences, fingerprint, survey, write
from random_scripts import SETUP, SETUP_TIME, STEPS, draw

TOOLS = [f"--with={it}" for it in ["cat", "chmod", "cksum", "cp", "ln", "mkdir", "mv", "rm", "rmdir", "sed", "seq", "sleep", "sort", "touch", "truncate"]]
# A later job finds a new hard link joined only to a file that had one name.
CHAINED_STEPS = [it for it in STEPS if not it.startswith("ln {p}")]
FILES = {"log": "first\n", "raw": "raw\n" * 300_000, "deep/er/late": "late\n", "edited": "old\n", "doomed": "old\n"}
FIRST = "cksum raw deep/er/late > sums; mv raw cooked; echo begun >> log"
TASK = "cksum sums cooked > part.$TIDEWATER_INDEX; echo task $TIDEWATER_INDEX >> log; sleep 1"
LAST = "cat log sums part.*; rm sums doomed; echo ended >> log; echo job > edited"


def natively(script, folder, index=""):
    env = os.environ | {"LC_ALL": "C", "TIDEWATER_INDEX": str(index)}
    return subprocess.run(["bash", "-c", script], cwd=folder, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False).stdout


def script_of(dice, forms, count, ending):
    return "\n".join([*(step + "; sleep 0.3" * (nth % 5 == 0) for nth, step in enumerate(draw(dice, forms, count))), ending])


def await_end(job, config):
    while not is_over() and not all(it["exit_status"] is not None for it in listing("jobs", job, config=config) or [{"exit_status": None}]):
        call("wait", job, config=config, limit=60)
    return insist("wait", job, config=config)


def attached(dice, name, native, folder, flags, config):
    script = script_of(dice, STEPS, 40, f"{FIRST}; : > part.0; {LAST}")
    with ThreadPoolExecutor() as pool:
        running = pool.submit(call, "run", *flags, "bash", "--", "-c", script, cwd=folder, config=config, limit=300)
        while not (jobs := listing("jobs", "--name", name, config=config)) and not running.done():
            stopping.wait(0.3)
        for job in jobs:
            meddle(dice, {"id": job["id"], "spec": {"ranks": 1}}, config, may_cancel=False)
    status, _, err = reply = running.result()
    jobs = [it["id"] for it in listing("jobs", "--name", name, config=config)]
    return {"jobs": jobs, "due": [natively(script, native)], "run": reply, "gave_up": status == 125 and bool(re.search(UNREACHABLE, err))}


def chain(dice, _name, native, folder, flags, config):
    steps = [(script_of(dice, CHAINED_STEPS, 20, FIRST), [""]), (TASK, [0, 1, 2]), (script_of(dice, CHAINED_STEPS, 20, LAST), [""])]
    jobs, due = [], []
    for script, indices in steps:
        more = [*(f"--after={it}" for it in jobs[-1:]), *["--array=0-2"] * (len(indices) > 1)]
        status, said, err = call("run", "--detach", *flags, *more, *TOOLS, "--input=.", "bash", "--", "-c", script, cwd=folder, config=config, limit=120)
        if status != 0:
            return {"jobs": jobs, "run": [status, "", err], "gave_up": True}
        jobs.append(said.strip())
        due.append("".join(natively(script, native, it) for it in indices))
    for job in jobs[::2]:
        meddle(dice, {"id": job, "spec": {"ranks": 1}}, config, may_cancel=False)
    await_end(jobs[-1], config)
    # The user changes what the last job has replaced or removed, and must lose neither.
    (native / "edited").rename(native / f"edited.job-{jobs[-1]}")
    for each in native, folder:
        write({"edited": "the user's\n", "doomed": "the user's\n"}, each)
    return {"jobs": jobs, "due": due, "gave_up": False}


def change_a_folder(dice, name, way, config):
    """Says whether the jobs could all be submitted and followed."""
    native, folder, setup = WORK / f"{name}-native", WORK / name, draw(dice, SETUP, 20)
    for each in native, folder:
        write(FILES, each)
        natively("\n".join([*setup, f"find . -exec touch -h -d @{SETUP_TIME} {{}} +"]), each)
    flags = ["--name", name, "--queue", "--env=LC_ALL=C", "--checkpoint-every", dice.choice(["1s", "3s", "never"])]
    entry = {"is": "folder", "id": name, "way": way.__name__} | way(dice, name, native, folder, flags, config)
    jobs = entry["jobs"]
    entry["waits"] = [await_end(job, config) for job in jobs]
    entry["tasks"] = {job: listing("jobs", job, config=config) for job in jobs}
    if not entry["gave_up"] and jobs:
        entry["logs"] = [insist("logs", job, config=config)[1] for job in jobs]
        if way is chain:
            # A fetch may be killed on its way, and the next must finish it.
            entry["was_cut"] = call("fetch", jobs[-1], cwd=folder, config=config, limit=dice.choice([0.05, 0.1, 0.3, 90]))[0] is None
            entry["fetch"] = insist("fetch", jobs[-1], cwd=folder, config=config, limit=90)
        entry["differences"], before = differences(survey(native), survey(folder)), fingerprint(folder)
        entry["again"] = [insist("fetch", job, cwd=folder, config=config, limit=90) for job in jobs]
        entry["changed_again"] = list(differences(before, fingerprint(folder)))
    note(**entry)
    for job in reversed(jobs):
        insist("rm", job, config=config)
    shutil.rmtree(native), shutil.rmtree(folder)
    return not entry["gave_up"]


def folder_client(way, seed):
    """It goes on past the last fault, if need be, until it has got one outcome."""
    count, has_outcome = 0, False
    while not (stopping.is_set() and has_outcome) and not is_over():
        name = f"{way.__name__}{(count := count + 1)}"
        dice = random.Random(f"{seed} {name}")
        has_outcome |= change_a_folder(dice, name, way, dice.choice(list(configs.values())))
