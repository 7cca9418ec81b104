#!/usr/bin/env python3
"""Static programs call `system` and `iconv_open`, and are run with no flag. An attached `run` sends what they want, and they end as they do natively.

Cause: only a job with an image had a kernel thread to acknowledge the `mremap` that puts code in place, so that call waited for ever.
CONTROL=1 gives `--with sh`.
"""

import os

from rig import SCRATCH, Cluster, build, verdict

FLAGS = ["--with", "sh"] if os.environ.get("CONTROL") else []
PROGRAMS = {
    "shell": '#include <stdlib.h>\nint main() { return system("cat in") != 0; }\n',
    "convert": '#include <iconv.h>\nint main() { return iconv_open("UTF-8", "ISO-8859-1") == (iconv_t)-1; }\n',
}
work = SCRATCH / "work"
work.mkdir()
(work / "in").write_text("hello\n")
for name, text in PROGRAMS.items():
    (SCRATCH / f"{name}.c").write_text(text)

with Cluster(nodes=2, cpus=1) as cluster:
    ends = [cluster.call("run", *FLAGS, build(SCRATCH / f"{name}.c"), cwd=work, limit=100) for name in PROGRAMS]
verdict([end[:2] for end in ends] == [(0, "hello\n"), (0, "")], f"the runs gave {ends}")
