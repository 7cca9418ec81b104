#!/usr/bin/env python3
"""One tenant's job is publishing 12,000 small files. For a few seconds another tenant submits jobs that are refused, since the folder that they name has 10,000 long paths.

Once those requests have stopped, the first job must soon end (D5, I14).
Instead a node drops a reply to the leader without a word while the listings are queued before it. The leader waits 900 s for that reply, and `jobs` gives no reason.
With CONTROL=1 the paths are short.
"""
# Expected to fail.
import time

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict
from tenants_rig import CONTROL, ORDINARY, ask, digest_of, tenant

program, theirs, ours = build(ORDINARY), SCRATCH / "mallory", SCRATCH / "other"
bottom = theirs.joinpath(*["d" * 250] * (0 if CONTROL else 15))
bottom.mkdir(parents=True)
ours.mkdir()
for number in range(10_000):
    (bottom / str(number)).touch()


def published() -> int:
    return len(list(ours.glob("[0-9]*")))


with Cluster(nodes=2) as cluster:
    mallory = tenant(cluster, "mallory", "--max-threads", 1, "--max-memory", "32MiB", "--stores", theirs.as_uri())
    other = tenant(cluster, "other", "--stores", ours.as_uri())
    cluster.call("run", program, config=mallory)
    stores = {"inputs": [{"name": str(number), "url": theirs.as_uri() + "/"} for number in range(16)]}
    submission = {"key": "one", "name": "ordinary", "program": digest_of(cluster, program), "ranks": 1, "stores": stores}
    job = cluster.detach("-n", 4, "--output", ours.as_uri(), program, "--", *[word for name in range(3000) for word in ("leave", name)], config=other)
    if not until(published, 60):
        cannot_tell("the job did not begin to publish")
    deadline = time.time() + 12
    while time.time() < deadline:
        ask(cluster, mallory, "POST", "/v1/jobs", submission)
    count, status = 0, None
    while status is None and count < (count := published()):
        status = cluster.call("wait", job, limit=25)[0]
    verdict(status == 0, f"the job {'has stood still for 25 s' if status is None else f'ended with {status}'}, with {published()} of 12,000 files published")
