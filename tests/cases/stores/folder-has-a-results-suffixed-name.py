#!/usr/bin/env python3
"""A task's file goes to `a.task-1`, and a folder has or wants that name. Whichever comes first, the file must get a further suffix of its own task."""
from stores_rig import SHARED, Cluster, allowing, verdict

FILE, FOLDER = "echo $TIDEWATER_INDEX > a", "mkdir a.task-$N; echo y > a.task-$N/y"
# The store's folders, the scripts of the tasks 1 and 2, which run in turn, what the array must fail with, and the files afterwards.
ROWS = [
    (["a.task-1"], FILE, FILE, "", {"a.task-1.task-1": "1", "a.task-2": "2"}),
    (["a.task-1"], FILE, f"{FILE}; echo other > a.task-1", "", {"a.task-1.task-1": "1", "a.task-2": "2", "a.task-1.task-2": "other"}),
    (["a"], FILE, f"N=1; {FOLDER}", "", {"a.task-1.task-1": "1", "a.task-1/y": "y"}),
    (["a"], f"N=2; {FOLDER}", FILE, "", {"a.task-2.task-2": "2", "a.task-2/y": "y"}),
    (["a"], f"{FILE}; N=1; {FOLDER}", ":", "", {"a.task-1.task-1": "1", "a.task-1/y": "y"}),
    ([], f"{FILE}; N=1; {FOLDER}", FILE, "", {"a.task-1.task-1": "1", "a.task-1/y": "y", "a.task-2": "2"}),
    (["a", "a.task-1"], f"{FILE}; echo other > a.task-1", ":", "could give", None),
]

wrong = {}
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    for nth, (folders, first, second, why, wanted) in enumerate(ROWS):
        out = SHARED / str(nth)
        for name in folders:
            (out / name).mkdir(parents=True)
        script = f"if ((TIDEWATER_INDEX == 1)); then {first}; else {second}; fi"
        status, _, err = cluster.call("run", "--array=1-2%1", f"--output={out.as_uri()}/", "--with=mkdir", "bash", "--", "-c", script, limit=240)
        found = {str(it.relative_to(out)): it.read_text().strip() for it in out.rglob("*") if it.is_file()} if wanted else None
        if status is None or bool(status) != bool(why) or why not in err or found != wanted:
            wrong[nth] = status, found, err[-200:]
verdict(not wrong, f"of {len(ROWS)} rows, these went wrong: {wrong}")
