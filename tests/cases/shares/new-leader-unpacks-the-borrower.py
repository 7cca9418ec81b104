#!/usr/bin/env python3
# Runs alone.
"""A borrower of weight 1 has 32 busy threads on four nodes. An owner of weight 3 starts 16, and the borrower, now due one node's
CPU, shrinks onto two nodes. The controller is then killed and started again, while the owner goes on.

The borrower should stay on two nodes, or soon be back on them. Instead it is spread over all four again, and stays so for as long
as the owner runs. The control leaves the controller alone."""
# Runs alone.
from share_rig import *

with Shared([0.75] * 4, {"borrower": 1, "owner": 3}) as cluster:
    borrower = cluster.submit("borrower", 32, "spin", 1)
    time.sleep(8)
    cluster.submit("owner", 16, "spin", 1)
    time.sleep(6)
    before = cluster.places(borrower)
    if len(before) > 2:
        cannot_tell(f"the borrower did not shrink at first: {before}")
    if not CONTROL:
        cluster.kill("head0")
        cluster.start("head0")
    time.sleep(30)
    after = cluster.places(borrower)
    verdict(sum(after.values()) == 32 and "none" not in after and len(after) <= 2, f"the borrower had {before}, and 30 s later {after}")
