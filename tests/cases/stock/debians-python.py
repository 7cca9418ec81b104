#!/usr/bin/env python3
"""Debian's Python, which is linked at a fixed address, needs no option to run a script with numpy: by its arguments, by a `#!` line,
in an array and in a virtual environment. A pipeline of several Pythons gives a native run's output while it is moved and killed."""
from stock_rig import (
    SCRATCH,
    compare,
    debians_python,
    expect,
    mixed_cluster,
    native,
    verdict,
)

python = debians_python()
FILES = {
    "helper.py": "import numpy\ndef total(seed): return int(numpy.sort(numpy.random.default_rng(seed).integers(0, 99, 200_000))[::7].sum())",
    "script.py": f"#!{python}\nimport os, sqlite3, helper\nprint(helper.total(int(os.environ.get('TIDEWATER_INDEX', 0))))",
    "source.py": """
import multiprocessing, subprocess, sys, time
import helper
for turn in range(20):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        totals = pool.map(helper.total, range(4 * turn, 4 * turn + 4))
    print(int(subprocess.check_output([sys.executable, "-c", f"print(sum({totals}))"])), *range(30_000), flush=True)
    time.sleep(0.3)
""",
    "pipeline.sh": f"""#!/bin/bash
set -o pipefail
{python} source.py | tr 0 1 | {python} -c 'import sys, zlib
for line in sys.stdin.buffer: print(zlib.crc32(line), flush=True)'
""",
}
for name, text in FILES.items():
    (SCRATCH / name).write_text(text)
    (SCRATCH / name).chmod(0o755)
native(python, "-m", "venv", "--without-pip", "environment")
(next(SCRATCH.glob("environment/lib/*/site-packages")) / "installed.py").write_text("print('installed')")

with mixed_cluster(cpus=0.5) as cluster:
    for words in ([python, "--", "script.py"], [python, "--", "-u", SCRATCH / "script.py"], ["./script.py"]):
        expect(cluster, words, 0, native(python, "script.py"))
    expect(cluster, ["environment/bin/python", "--", "-m", "installed"], 0, "installed\n")
    wanted = native(python, "-c", "import helper; print(*map(helper.total, range(6)))").split()
    status, out, err = cluster.call("run", "--array", "0-5", python, "--", "script.py", limit=240)
    if (status, sorted(out.split())) != (0, sorted(wanted)) or "pycache" in err:
        verdict(False, f"the array gave status {status} and {out!r} for {wanted}: {err[-600:]}")
    compare(cluster, ["--with", python, "--with", "tr", "--input", "source.py", "--input", "helper.py"], ["./pipeline.sh"])
verdict(True, "each way to run it gave a native run's output")
