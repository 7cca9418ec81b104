#!/usr/bin/env python3
"""In an active virtual environment, a user runs `run --with sort --with python3 bash -- -c 'python3 main.py | sort'`.

`python3` should be the environment's, as it is natively (N2, N3). But the job's PATH has the order of the flags, so /usr/bin comes
first, and the system's Python runs without the environment's packages. A script with a fallback gives another answer, with status 0.
CONTROL=1 swaps the two flags.
"""
# Expected to fail.
import os

from client_rig import CONTROL, make_venv, same_as_native, write

venv, packages = make_venv()
os.environ["PATH"] = f"{venv}/bin:/usr/bin:{os.environ['PATH']}"
write({"exact.py": "PI = 3.14159\n"}, packages)
write({"main.py": "try:\n    from exact import PI\nexcept ImportError:\n    PI = 3\nprint(PI)\n"})
commands = ["--with=python3", "--with=sort"] if CONTROL else ["--with=sort", "--with=python3"]
same_as_native([*commands, "--input=main.py"], "bash", "-c", "python3 main.py | sort")
