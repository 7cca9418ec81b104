"""Draws shell scripts that change a folder, and compares what they print and leave as jobs with their native runs.

SEEDS=FIRST-LAST draws others."""
import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from change_rig import HOME, WORK, differences, fingerprint, survey

SETUP_TIME = 1234567890
NAMES = ["a", "b", "c", "d", "two words", "é", ".hidden"]
SETUP = ["echo {n} > {p}"] * 4 + ["mkdir -p {p}"] * 3 + ["ln -s {t} {p}", "chmod {m} {p}", "seq {big} > {p}", ": > {p}"]
STEPS = SETUP + ["echo {n} >> {p}"] * 4 + ["mv {p} {q}"] * 4 + [
    "mv -T {p} {q}", "mv {p} swap && mv {q} {p} && mv swap {q}", "rm {p}", "rm -r {p}", "rmdir {p}", "cp {p} {q}",
    # What `cp` leaves when it copies a folder into itself depends on the order of a listing.
    "cp -a {p} copy && mv copy {q}",
    "ln {p} {q}", "ln -sfn {t} {p}", "touch {p}", "touch -d @{time}.25 {p}", "truncate -s {n} {p}", "sed -i s/1/x/ {p}",
    "echo {n} 1<> {p}", "seq {big} >> {p}", "cksum < {p}", "sort -o {p} {p}", "rm -f {p} && echo {n} >> {p}", "(umask 077 && echo {n} > {p})",
]


def draw(chance, forms, count):
    def path():
        return "'" + "/".join(chance.choice(NAMES[:3 if nth else 7]) for nth in range(chance.choice([1, 1, 2, 2, 3]))) + "'"

    def step():
        return chance.choice(forms).format(p=path(), q=path(), t=path(), n=chance.randrange(1000), big=chance.choice([50, 300_000]),
                                           m=chance.choice([700, 755, 775, 750]), time=chance.randrange(10**9))

    return [f"{{ {step()}; }} 2> /dev/null; echo {nth} $?" for nth in range(count)]


def bash(script, folder):
    return subprocess.run(["bash", "-c", script], cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True).stdout


def seeds(usual):
    first, last = map(int, os.environ.get("SEEDS", usual).split("-"))
    return range(first, last + 1)


def compare(cluster, seed, pause="", disturb=None):
    """Says how the job differs, if it does. `disturb` gets its id as it runs, and `pause` follows every fifth step."""
    chance = random.Random(seed)
    native, folder = HOME / f"native-{seed}", WORK / str(seed)
    setup, steps = draw(chance, SETUP, 30), draw(chance, STEPS, 60)
    script = "\n".join(step + (f"; {pause}" if pause and nth % 5 == 0 else "") for nth, step in enumerate(steps))
    for each in native, folder:
        each.mkdir()
        bash("\n".join([*setup, f"find . -exec touch -h -d @{SETUP_TIME} {{}} +"]), each)
    printed = bash("\n".join(steps), native)
    name = f"seed-{seed}"

    def job():
        return next((it["id"] for it in cluster.listing("jobs") if it["name"] == name), None)

    with ThreadPoolExecutor() as pool:
        running = pool.submit(cluster.call, "run", "--name", name, "--checkpoint-every=1s", "bash", "--", "-c", script, cwd=folder, limit=240)
        if disturb:
            disturb(job, running)
    status, out, err = running.result()
    if (status, out) != (0, printed):
        line = next((pair for pair in zip(printed.splitlines(), out.splitlines()) if pair[0] != pair[1]), None)
        return f"seed {seed}: status {status}, the first lines that differ are {line}, and run said {err!r}"
    if wrong := differences(survey(native), survey(folder)):
        return f"seed {seed}: natively and as a job, {wrong}; run said {err!r}"
    before = fingerprint(folder)
    status, _, err = cluster.call("fetch", job(), cwd=folder)
    if (changed := differences(before, fingerprint(folder))) or status != 0:
        return f"seed {seed}: a second fetch gave {status}, changed {list(changed)} and said {err!r}"
    shutil.rmtree(native), shutil.rmtree(folder)
    return None
