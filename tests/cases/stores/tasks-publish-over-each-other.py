#!/usr/bin/env python3
"""The tasks of an array choose names that clash only once they have been changed or set apart. No file may be lost."""
from stores_rig import SHARED, Cluster, allowing, verdict

SCRIPTS = {
    "a name that is changed": "mkdir .git; echo $TIDEWATER_INDEX > .git/HEAD",
    "a control character": "echo $TIDEWATER_INDEX > $'out\\r'",
    "a name like another's suffix": "names=(out out out.task-1); echo $TIDEWATER_INDEX > ${names[TIDEWATER_INDEX]}",
    "a file and a folder": "names=(out out/1 out/2); ((TIDEWATER_INDEX)) && mkdir out; echo $TIDEWATER_INDEX > ${names[TIDEWATER_INDEX]}",
}
wrong = {}
with allowing(Cluster()) as cluster:
    for nth, (what, script) in enumerate(SCRIPTS.items()):
        folder = SHARED / str(nth)
        status, _, err = cluster.call("run", "--array", "0-2%1", "--output", f"{folder.as_uri()}/", "--with=mkdir", "bash", "--", "-c", script)
        found = {str(path.relative_to(folder)): path.read_text().strip() for path in folder.rglob("*") if path.is_file()}
        if status != 0 or sorted(found.values()) != ["0", "1", "2"]:
            wrong[what] = status, found, err[-200:]
verdict(not wrong, wrong or "every task's file was published")
