#!/usr/bin/env python3
"""A job writes under `~`, removes one file and renames another. It is fetched elsewhere, then in its working folder, and then with --apply-in.

Each fetch may change only the folders that it was given, and must say what it left undone. While `.envrc` is withheld where the job ran, it must fail."""
import os

from change_rig import HOME, WORK, differences, texts, write
from rig import Cluster, verdict

# Tidewater's own notes go there.
os.environ["XDG_STATE_HOME"] = str(HOME.parent / "state")
write({"work/stale": "stale\n", "work/draft": "draft\n", "results/n": "old\n", "other/own": "own\n"}, HOME)
SCRIPT = "echo 42 > ~/results/n; rm stale; mv draft final; echo orders > .envrc"
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=.", f"--input={HOME}/results", "--with=rm", "--with=mv", "bash", "--", "-ec", SCRIPT, cwd=WORK)
    ended, wanted, aside = cluster.call("wait", job), texts(HOME), f"outside.job-{job}{HOME}/results/n"
    for folder, flags, changes, words in [
        ("other", [], {"other/final": "draft\n", "other/_.envrc": "orders\n", f"other/{aside}": "42\n"}, ["stale", "draft", aside]),
        ("work", [], {"work/final": "draft\n", "work/_.envrc": "orders\n", f"work/{aside}": "42\n", "work/stale": None, "work/draft": None}, [aside]),
        ("work", ["--apply-in=../results"], {"results/n": "42\n"}, ["_.envrc"]),
        ("work", ["--apply-in=../results/n", "--apply-in=.envrc", "--apply-in=unused/out"], {"work/.envrc": "orders\n"}, []),
    ]:
        status, _, err = cluster.call("fetch", job, *flags, cwd=HOME / folder)
        wanted |= changes
        is_withheld = folder == "work" and "work/.envrc" not in wanted
        if (wrong := differences(wanted, texts(HOME))) or status != (125 if is_withheld else 0) or not all(it in err for it in words):
            verdict(False, f"the job gave {ended}; fetch {flags} in {folder} gave {status} and {err!r}, and {wrong} are wrong")
verdict(not (WORK / "unused").exists(), "each fetch changed its own folders")
