#!/usr/bin/env python3
"""The operator upgrades from 0.1.0 by the changelog's steps. Between step 1, which installs the binary, and step 4, which takes the backup, the controller
crashes, and its unit starts it again. Later the operator goes back, as the changelog says, by restoring that backup.

0.1.0 should then run with the tenants that it had. But the restart ran the new binary, which converted the catalog before any backup was taken, so
0.1.0 refuses the backup. If the steps change, change their order here. OLD_TIDEWATER names a binary of 0.1.0. With CONTROL=1 nothing crashes.
"""
import os
import shutil

import rig
from operator_rig import CONTROL, stop
from rig import SCRATCH, Cluster, until, verdict
from upgrade.past_releases import FIRST

OLD, NEW = os.environ.get("OLD_TIDEWATER") or FIRST.binary, rig.BIN
os.path.exists(OLD) or FIRST.prepare() or rig.skip(FIRST.no_history)
steps = rig.Path("CHANGELOG.md").read_text().split("### Upgrading from 0.1.0")[1]
is_backup_first = steps.index("backup") < steps.index("Install the new binary")


def install(binary):
    rig.BIN = binary
    for command in cluster.commands.values():
        command[0] = binary


def back_up():
    stop(cluster, "head0")
    shutil.copytree(cluster.folder / "head0", SCRATCH / "backup")
    cluster.start("head0")


def has_tenant():
    return any(tenant["name"] == "genomics" for tenant in cluster.listing("tenant", "list"))


rig.BIN = OLD
with Cluster(nodes=2) as cluster:
    cluster.call("tenant", "add", "genomics")
    if is_backup_first:
        back_up()
    install(NEW)
    if not CONTROL:
        cluster.kill("head0")
        cluster.start("head0")
    until(has_tenant, 20)
    stop(cluster, *cluster.nodes)
    if not is_backup_first:
        back_up()

    cluster.kill("head0")
    cluster.wipe("head0")
    shutil.copytree(SCRATCH / "backup", cluster.folder / "head0")
    install(OLD)
    cluster.start("head0")
    is_back = until(has_tenant, 20)
    verdict(is_back, "0.1.0 runs from the backup" if is_back else f"0.1.0 refuses the backup: {cluster.log('head0').splitlines()[-1]}")
