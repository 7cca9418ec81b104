#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""A successful job's files are published, and one in a shared folder is written again only "after a crash" (STORES.md). No fault.

Eight ranks each write 30 MiB, and the nodes' links carry 400 Mbit/s. Publishing breaks off again and again with "must begin again", and
sends and replaces the same files many times over. With 16 ranks at 1 Gbit/s, 480 MiB were unpublished after 3.5 GiB had been sent.
CONTROL=1 has two ranks.

Cause: a thread's first 32 MiB of files lie on the controller, so their parts travel inside calls. `PARTS_AT_ONCE` in
crates/controller/src/stores/lanes.rs lets 128 MiB of those go to the one node that writes, but `Outbox::push` in
crates/transport/src/message/outbox.rs refuses calls past 64 MiB. `ask_in_turn` in stores/client.rs takes a call that was never sent
for one that a silent node may yet carry out, and so `publish_rest` aborts every open upload, and repeats the files that were done."""
from listings import job_row
from own_limits import keep_in_memory
from rig import Cluster, missed, until, verdict
from store_cases import CONTROL, MIB, SHARED, Link, about, allowing

RANKS, SIZE = 2 if CONTROL else 8, 30 * MIB
keep_in_memory(3)
SHARED.mkdir()
cluster = Cluster(nodes=2, cpus=1)
links = [Link(cluster, node) for node in cluster.nodes]
with allowing(cluster):
    for link in links:
        link.bytes_per_s = 50e6
    job = cluster.detach("-n", RANKS, "--checkpoint-every=never", f"--output={SHARED.as_uri()}/out/", "--with=head",
                         "bash", "--", "-c", f"head -c {SIZE} /dev/urandom > part-$TIDEWATER_RANK")
    until(lambda: (it := about(cluster, job)).get("ended_at") or "published" in (it.get("waiting") or ""), 120) or missed("the job did not finish")
    before, said = sum(link.carried for link in links), set()

    def times_sent():
        return (sum(link.carried for link in links) - before) / (RANKS * SIZE)

    def has_ended():
        found = about(cluster, job)
        said.update(["must begin again"] if "must begin again" in (found.get("waiting") or "") else [])
        return found.get("ended_at")

    until(lambda: has_ended() or times_sent() > 2, 180) or missed(f"it has sent its files {times_sent():.1f} times")
    status = job_row(cluster, job)["exit_status"]
sizes = [path.stat().st_size for path in SHARED.glob("out/part-*")]
verdict(status == 0 and sizes == [SIZE] * RANKS and times_sent() < 1.2,
        f"the nodes were sent {times_sent():.1f} times the files' size, the job's status is {status}, and it has said {sorted(said)}")
