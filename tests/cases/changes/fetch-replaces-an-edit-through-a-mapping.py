#!/usr/bin/env python3
"""After a submission, the user stores to a mapped page that was already dirty, which changes no time of the file. `fetch` must keep that edit,
whether or not the job was sent the file. A file that provably has no edit is still replaced."""
import mmap

from change_rig import WORK, texts, write
from rig import Cluster, verdict

MANY = {f"many/{nth:0100}": "" for nth in range(400)}
# The flags, the script, what is stored after it has run, whether the mapping outlives the fetch, and what the table must then hold.
TRIALS = [
    (["--input=table"], "echo new > table", b"B", True, "Bld\n"),
    (["--input=table"], "echo new > table", b"B", False, "Bld\n"),
    (["--input=."], "echo new > table", b"B", False, "Bld\n"),
    ([], "echo new > table", b"B", False, "Bld\n"),
    (["--with=rm"], "rm table", b"B", False, "Bld\n"),
    (["--with=mv"], "mv other table", b"B", False, "Bld\n"),
    (["--input=table"], "echo new > table", b"A", True, "Ald\n"),
    (["--input=table"], "echo new > table", b"A", False, "new\n"),
    (["--input=."], "echo new > table", b"A", False, "new\n"),
]

with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (flags, script, byte, stays_mapped, due) in enumerate(TRIALS):
        folder = WORK / str(nth)
        write({"table": "old\n", "other": "other\n"} | (MANY if "--input=." in flags else {}), folder)
        with open(folder / "table", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
            mapped[0:1] = b"A"
            job = cluster.detach(*flags, "sh", "--", "-c", script, cwd=folder)
            cluster.call("wait", job)
            before = (folder / "table").stat().st_ctime_ns
            mapped[0:1] = byte
            # The kernel may have written the page back meanwhile, and then the store dates the file.
            is_dated = (folder / "table").stat().st_ctime_ns != before
            if not stays_mapped:
                mapped.close()
            status, _, err = cluster.call("fetch", job, cwd=folder)
        due = due.replace("new", "Ald") if is_dated else due
        found = {name: text for name, text in texts(folder).items() if name not in MANY}
        if (status, found.get("table")) != (0 if "new" in due else 125, due) or ("new" in script and not any("new\n" in it for it in found.values())):
            verdict(False, f"trial {nth}: fetch gave {status} and {err!r}, and left {found}")
verdict(True, "each edit was kept, and only those")
