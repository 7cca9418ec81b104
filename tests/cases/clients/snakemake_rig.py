"""Current Snakemake, with the executor plugin. SNAKEMAKE names another than the one that `cargo xtask test` fetches."""
import os
import subprocess
from pathlib import Path

from rig import BIN, skip

SNAKEMAKE = Path(os.environ.get("SNAKEMAKE", BIN.parent.parent / "tools/snakemake/bin/snakemake"))
PLUGIN = Path("integrations/snakemake").resolve()
if not SNAKEMAKE.exists():
    skip("there is no current Snakemake; name one in SNAKEMAKE")


def start(folder, cluster, *words, how=("--executor", "tidewater", "--jobs", "3")):
    """Starts the workflow in `folder`, on this machine if there is no cluster. Its environment is not activated."""
    env = os.environ | {"PATH": f"{BIN.parent}:{os.environ['PATH']}", "PYTHONPATH": str(PLUGIN)}
    if cluster:
        env["TIDEWATER_CONFIG"] = str(cluster.config)
    words = [SNAKEMAKE, *words, *(how if cluster else ()), "--cores", "3", "--latency-wait", "1"]
    return subprocess.Popen(words, cwd=folder, env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True)


def snakemake(*arguments, **options):
    """Returns its status, and all that it printed."""
    with start(*arguments, **options) as run:
        printed = run.communicate()[0]
    return run.returncode, printed
