"""Finds the crashes that recovery hides: a member or a worker that panicked, and a worker that died though nothing killed it."""

import re

PANIC = re.compile(r"^.*panicked at .*\n?.*", re.MULTILINE)
WORKER_CRASH = re.compile(r"^.*the worker of job \w+ crashed.*", re.MULTILINE)
# A controller of 0.3.0 or earlier can panic as it exits on a signal, and a release cannot be mended.
OLD_PANIC_AT_EXIT = "A Tokio 1.x context was found, but it is being shutdown"


def crashes_in(logs, workers_may_crash=False):
    """A line for each crash in these members' logs."""
    signs = [PANIC] if workers_may_crash else [PANIC, WORKER_CRASH]
    texts = {log: log.read_text(errors="replace") for log in logs if log.is_file()}
    return [f"{log.stem}: {' '.join(found.split())}" for sign in signs for log, text in texts.items() for found in sign.findall(text)]
