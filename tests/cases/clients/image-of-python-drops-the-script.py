#!/usr/bin/env python3
"""A user ships a whole Python environment, such as conda's, with `--image`, and runs `./main.py`, which imports a module beside it.

Python's script and the modules that it imports are shipped (N3). With the whole installation in an image, none is looked for. So the
import fails, and a script named by its absolute path is missing too. CONTROL=1 leaves out `--image`.
"""
# Expected to fail.
import os
import shutil
from pathlib import Path

from client_rig import CONTROL, PYTHON, need, same_as_native, write
from rig import SCRATCH

need(PYTHON)
real, env = Path(PYTHON).resolve(), SCRATCH / "env"
shutil.copytree(f"/usr/lib/{real.name}", env / "lib" / real.name, ignore=shutil.ignore_patterns("config-*", "test", "__pycache__"), symlinks=True)
(env / "bin").mkdir()
shutil.copy(real, env / "bin")
(env / "bin/python3").symlink_to(real.name)
os.environ["PATH"] = f"{env}/bin:{os.environ['PATH']}"
write({"answers.py": "ANSWER = 42\n", "main.py": "#!/usr/bin/env python3\nimport answers\nprint(answers.ANSWER)\n"})
same_as_native([] if CONTROL else ["--image", env], "./main.py")
