#!/usr/bin/env python3
"""A row that a job has committed is in its user's database after status 0.

Trigger: the database has a write-ahead log, and the job opens it as `/job/db`. With CONTROL=1 the path is `db`.
Cause: the new database came back, but the removal of its old log did not, and SQLite then applied that over the new pages."""

import os
import shutil
import subprocess

from rig import SCRATCH, Cluster, missed, skip, verdict

shutil.which("sqlite3") or skip("there is no sqlite3")
work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")


def ask(*commands):
    return subprocess.check_output(["sqlite3", "db", *commands], cwd=work, text=True)


ask(
    ".dbconfig no_ckpt_on_close on",
    "pragma journal_mode=wal; create table t(x); insert into t values (1)",
)
(work / "db-wal").exists() or missed("no log was left")
path = "db" if os.environ.get("CONTROL") else "/job/db"
with Cluster(nodes=2, cpus=1) as cluster:
    sql = "insert into t values (2); select x from t"
    status, out, err = cluster.call("run", "sqlite3", "--", path, sql, cwd=work)
out.split() == ["1", "2"] or missed(f"run gave {status}, {out!r} and {err!r}")
rows = ask("select x from t").split()
verdict(
    status == 0 and rows == ["1", "2"],
    f"run gave {status} and {err!r}, and the database has {rows}",
)
