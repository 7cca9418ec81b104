"""What these cases share: plain requests to the API of a cluster with one controller, and many jobs of one thread."""
import filecmp
import http.client
import json
import os
import ssl
import tomllib
from concurrent.futures import ThreadPoolExecutor

from rig import cannot_tell, missed, until

CONTROL = os.environ.get("CONTROL") == "1"
UNCHECKED = ssl._create_unverified_context()


def token_in(config: str) -> str:
    return tomllib.loads(config)["token"]


def ask(cluster, method, path, body=None, token=None):
    """Returns the reply, or None unless it is a success."""
    headers = {"Authorization": "Bearer " + (token or token_in(cluster.config.read_text())), "Content-Type": "application/json"}
    api = http.client.HTTPSConnection(cluster.urls[0].removeprefix("https://"), context=UNCHECKED, timeout=30)
    try:
        api.request(method, path, body and json.dumps(body), headers)
        reply = api.getresponse()
        data = reply.read()
        return json.loads(data) if reply.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        api.close()


def each(action, items):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(action, items))


def start_sleepers(cluster, program, count, args, tenants=1):
    """Has so many tenants, each with a token of its own, start so many jobs in all. Returns their ids once all run."""
    tokens = []
    for tenant in range(tenants):
        cluster.call("tenant", "add", f"lab{tenant}")
        config = cluster.folder / f"lab{tenant}.toml"
        config.write_text(cluster.call("tenant", "token", f"lab{tenant}", "--config")[1])
        tokens.append(token_in(config.read_text()))
        cluster.call("run", program, config=config, limit=120)[0] == 0 or cannot_tell("a first job did not run")
    digest = next(it.name for it in cluster.folder.glob("head0/blobs/*") if len(it.name) == 64 and filecmp.cmp(it, program, shallow=False))

    def submit(nth):
        job = {"key": f"job-{nth}", "name": program.name, "program": digest, "args": args, "ranks": 1, "checkpoint_every_s": None}
        return ask(cluster, "POST", "/v1/jobs", job, tokens[nth % tenants])

    jobs = each(submit, range(count))
    all(jobs) or missed("not every job was accepted")
    running = lambda: sum(job["progress"] > 0 for job in ask(cluster, "GET", "/v1/jobs?state=running") or [])
    until(lambda: running() == count, 180) or missed("not every job started")
    return [job["id"] for job in jobs]
