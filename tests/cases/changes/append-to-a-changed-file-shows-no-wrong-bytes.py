#!/usr/bin/env python3
"""A log changes after a job is submitted, and the job then appends to it without its bytes. It must be told the sizes of the file that
it was submitted with, fail if it uses those bytes, and never replace the log with its own part."""
import os
import subprocess

from change_rig import HOME, WORK, texts, write
from rig import BIN, Cluster, verdict

OLD, CHANGED, BOTH = "old\n", "old\ntheirs\n", "old\ntheirs\nmine\n"
# What the job does after its append, its flags, and the status, output and files that are due.
TRIALS = [
    ("echo more >> log; stat -c %s log", [], 0, "14\n", {"log": BOTH + "more\n"}),
    ("perl -e 'open F, q(>>), q(log); syswrite F, qq(p\\n); print sysseek(F, 0, 1)'", [], 0, "11", {"log": BOTH + "p\n"}),
    (":", ["--output-dir=copy"], 125, "", {"log": CHANGED, "copy/log": "mine\n"}),
    ("echo new > log; cat log", [], 125, "new\n", {"log": CHANGED}),
    *((it, ["--overwrite"], 125, "", {"log": CHANGED}) for it in ["cat log", "mv log other", "ln log other", "truncate -s 2 log", "echo x 1<> log"]),
]

with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (then, flags, *due, files) in enumerate(TRIALS):
        folder, gates = WORK / str(nth), [HOME / f"gate-{nth}/{it:02}" for it in range(80)]
        write({"log": OLD}, folder)
        for gate in gates:
            gate.mkdir(parents=True)
        # A folder outside is listed only when the job first looks into it.
        script = f"echo up; for it in ~/gate-{nth}/*; do [ -e $it/go ] && break; sleep 0.5; done; echo mine >> log; {then}"
        env = os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        run = subprocess.Popen([BIN, "run", *flags, "sh", "--", "-c", script], cwd=folder, env=env, text=True, **pipes)
        run.stdout.readline()
        write({"log": CHANGED}, folder)
        for gate in gates:
            (gate / "go").touch()
        out, err, found = run.stdout.read(), run.stderr.read(), texts(folder)
        is_told = "only what the job appended" in err or "copy/log" not in files
        if [run.wait(), out] != due or not is_told or any(found.get(name) != text for name, text in files.items()):
            verdict(False, f"{then!r} gave {run.wait()}, {out!r} and {err!r}, and left {found}")
verdict(True, "each part arrived, and each use of the lost bytes failed")
