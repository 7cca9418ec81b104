#!/usr/bin/env python3
"""Perl, R, FastQC, Python and the shell's tools give their native results with no flag. They do so in an attached run that is moved
and loses its node while their files are being sent, and then in a detached one. CONDA_ENV names an environment to take them from."""
import os
import shutil
import subprocess
import zipfile

from rig import BIN
from stock_rig import (
    SCRATCH,
    SEED,
    disturb,
    make_reads,
    mixed_cluster,
    native,
    need,
    until,
    verdict,
)

FILES = {
    "count.pl": "use strict; use List::Util 'sum'; use Digest::MD5 'md5_hex'; use File::Temp;\n"
                "my @lines = <>; print sum(map { length } @lines), ' ', md5_hex(@lines), qq(\\n);\n",
    "fit.R": "set.seed(1); fit <- lm(mpg ~ wt, mtcars); print(coef(fit)); print(t.test(rnorm(1e5))$statistic)\n"
             "write.csv(aggregate(mpg ~ cyl, mtcars, mean), 'means.csv')\n",
    "hosts.py": "import getpass, gzip, os, socket, sqlite3, zlib\n"
                "print(socket.gethostbyname('localhost'), socket.gethostbyname(socket.gethostname())[:0], os.path.expanduser('~'))\n"
                "print(zlib.crc32(gzip.compress(open('reads.fq', 'rb').read(), mtime=0)), sqlite3.connect(':memory:').execute('select 7').fetchall())\n",
    "all.sh": "#!/usr/bin/env bash\nset -euo pipefail\nperl count.pl reads.fq\nRscript fit.R\npython3 hosts.py\n"
              "awk 'NR % 4 == 2' reads.fq | sort | uniq -c | sed -n '1,3p' | cut -c1-40\nfastqc --quiet reads.fq\n",
}


def results():
    """Takes them away."""
    with zipfile.ZipFile(SCRATCH / "reads_fastqc.zip") as report:
        found = report.read("reads_fastqc/fastqc_data.txt"), (SCRATCH / "means.csv").read_text()
    for name in ("reads_fastqc.zip", "reads_fastqc.html", "means.csv"):
        (SCRATCH / name).unlink()
    return found


def check(how, status, out, err):
    if (status, out) != (0, printed) or results() != written:
        verdict(False, f"with SEED={SEED}, the {how} run gave status {status} and {out!r} for {printed!r}: {err[-600:]}")


conda = os.environ.get("CONDA_ENV")
os.environ |= {"HOME": str(SCRATCH / "home"), "PATH": f"{conda}/bin:/usr/bin:/bin" if conda else "/usr/bin:/bin"}
os.environ.pop("XDG_CACHE_HOME", None)
(SCRATCH / "home").mkdir()
need("perl", "Rscript", "fastqc", "python3")
make_reads(2000, 100)
for name, text in FILES.items():
    (SCRATCH / name).write_text(text)
    (SCRATCH / name).chmod(0o755)
printed, written = native("./all.sh"), results()
# Natively they leave caches there, which a job is sent only if they are named.
shutil.rmtree(SCRATCH / "home")
(SCRATCH / "home").mkdir()

with mixed_cluster(cpus=1) as cluster:
    run = subprocess.Popen([BIN, "run", "--checkpoint-every", "1s", "./all.sh"], cwd=SCRATCH, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)},
                           stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    try:
        faults = disturb(cluster, until(lambda: cluster.listing("jobs"), 60)[0]["id"])
        out, err = run.communicate(timeout=300)
    finally:
        run.kill()
    check("attached", run.returncode, out, err)
    job = cluster.detach("./all.sh")
    status, _, why = cluster.call("wait", job, limit=300)
    cluster.call("fetch", job)
    check("detached", status, cluster.call("logs", job)[1], why)
verdict(bool(faults), f"both runs gave native results, the first after {faults or 'no faults'}")
