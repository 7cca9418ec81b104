"""Finds the pages of a node's journal, whose format crates/storage/src/sectors.rs gives."""
from pathlib import Path

from rig import build, cannot_tell, until

PAGE = 4096


def end_of_batches(journal):
    pages = journal.read_bytes()
    return PAGE + max(at for at in range(PAGE, len(pages), PAGE) if pages[at + 502] in (1, 2))


def spoil(journal, at, count):
    with journal.open("r+b") as file:
        file.seek(at)
        file.write(b"\xa5" * count)


def start_stamp(cluster):
    job = cluster.detach("--checkpoint-every", "never", build(Path(__file__).with_name("stamp.c")))
    until(lambda: cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    return job
