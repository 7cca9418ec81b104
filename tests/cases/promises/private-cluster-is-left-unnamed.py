#!/usr/bin/env python3
"""A hangup, or a second interrupt, ends `run` and leaves the folder of its private cluster, which has the job. `run` must have said where that is."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).resolve().parent.parent / "control/jobs.c")


def leave(name, end):
    """Returns the folder that `run` left, and all that it said."""
    (tmp := SCRATCH / name).mkdir()
    env = {name: value for name, value in os.environ.items() if name != "TIDEWATER_CONFIG"} | {"TMPDIR": str(tmp)}
    said = SCRATCH / f"{name}.err"
    run = subprocess.Popen([BIN, "run", program, "--", "tick", "600"], cwd=SCRATCH, env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=said.open("w"),
                           preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL))
    try:
        run.stdout.readline() or cannot_tell(f"the job did not start: {said.read_text()}")
        end(run, said)
        run.wait(30)
    finally:
        run.kill()
    return next(tmp.iterdir()), said.read_text()


def interrupt_twice(run, said):
    # With its cluster stopped, the first interrupt cannot end the job.
    for children in glob.glob(f"/proc/{run.pid}/task/*/children"):
        for pid in Path(children).read_text().split():
            os.kill(int(pid), signal.SIGSTOP)
    run.send_signal(signal.SIGINT)
    until(lambda: "interrupt again" in said.read_text(), 30) or cannot_tell("the interrupt was not noticed")
    run.send_signal(signal.SIGINT)


folder, said = leave("hangup", lambda run, _: run.send_signal(signal.SIGHUP))
if str(folder) not in said:
    verdict(False, f"a hangup left {folder}, and `run` had said only {said!r}")
folder, said = leave("interrupts", interrupt_twice)
verdict(f"--dir {folder}" in said and "still be running" not in said, f"two interrupts left {folder}, and `run` said {said!r}")
