#!/usr/bin/env python3
"""One node of three has a clock that is a day out. A job that has finished publishes 20 files in S3.

No decision rests on one machine's wall clock (F13), and the other nodes can publish. But a call goes to that node, the store
refuses its date, as AWS does past 15 minutes, and the job ends with 125. CONTROL=1 leaves the clock right.
"""
# Expected to fail.
import calendar
import re
import subprocess
import time

from rig import SCRATCH, Cluster, verdict
from s3 import Proxy, S3Server, error_reply
from store_rig import CONTROL, allowing


def check_date(head):
    signed_at = calendar.timegm(time.strptime(re.search(r"x-amz-date: (\w+)", head)[1], "%Y%m%dT%H%M%SZ"))
    return error_reply(403, "RequestTimeTooSkewed") if abs(signed_at - time.time()) > 900 else None


server, cluster, shim = S3Server(), Cluster(), SCRATCH / "day-ahead.so"
proxy = Proxy(server)
proxy.on_request = check_date
subprocess.run(["gcc", "-shared", "-fPIC", "tests/cases/promises/day-ahead.c", "-o", shim], check=True)
if not CONTROL:
    cluster.env["node2"] = {"LD_PRELOAD": str(shim)}
with allowing(cluster, proxy.endpoint):
    time.sleep(6)
    runs = [cluster.call("run", f"--output=s3://bucket/{nth}", "bash", "--", "-c", "for i in {1..20}; do echo $i > $i.txt; done") for nth in range(4)]
verdict(all(run[0] == 0 for run in runs) and len(list(server.bucket.glob("*/*.txt"))) == 80,
        f"four runs gave {[run[0] for run in runs]}, with {max((run[2] for run in runs), key=len)[-260:]!r}")
