#!/usr/bin/env python3
"""matplotlib draws a plot, and scikit-learn validates a model in two of joblib's workers, which use psutil. Each must print what it does natively."""
import subprocess

from rig import SCRATCH, Cluster, verdict

PYTHON = "/usr/bin/python3"
SCRIPTS = {
    "plot.py": (["--image", "/usr/share/matplotlib", "--input", "/etc/matplotlibrc"], """
import hashlib
from matplotlib import pyplot
pyplot.plot([1, 4, 9])
pyplot.title("squares")
pyplot.savefig("plot.png")
print(hashlib.md5(open("plot.png", "rb").read()).hexdigest())
"""),
    "validate.py": ([], """
import numpy, psutil
from sklearn.model_selection import cross_val_score
from sklearn.tree import DecisionTreeClassifier
points = numpy.random.default_rng(1).random((300, 4))
print(cross_val_score(DecisionTreeClassifier(random_state=1), points, points.sum(1) > 2, n_jobs=2))
"""),
}

wrong = []
with Cluster(nodes=2, cpus=1, memory="4GiB") as cluster:
    for name, (options, text) in SCRIPTS.items():
        (SCRATCH / name).write_text(text)
        want = subprocess.check_output([PYTHON, name], cwd=SCRATCH, text=True, env={"HOME": SCRATCH})
        status, out, err = cluster.call("run", *options, PYTHON, "--", name, limit=200)
        wrong += [f"{name} has status {status}, and printed {out!r} for {want!r}: {err[-1500:]}"] * ((status, out) != (0, want))
print(*wrong, sep="\n")
verdict(not wrong, f"{len(wrong)} scripts differ")
