"""What these cases share: the operator's steps."""
import os

from rig import missed, until

CONTROL = bool(os.environ.get("CONTROL"))


def stop(cluster, *names):
    """As `systemctl stop` does."""
    for name in names:
        cluster.running[name].terminate()
    for name in names:
        cluster.running[name].wait(100)
        cluster.running.pop(name)


def await_health(cluster):
    status, out, err = cluster.call("health", "--wait", limit=90)
    if status != 0:
        missed(f"health was not content before the trigger: {' '.join((out + err).split())[-300:]}")


def leader(cluster):
    """The index of the controller that leads."""
    link = until(lambda: cluster.call("dashboard")[1], 60) or missed("no controller leads")
    return next(index for index, url in enumerate(cluster.urls) if link.startswith(url))


def last_words(cluster, name):
    """The last thing that the member's own log says, apart from etcd's records."""
    lines = [line for line in cluster.log(name).splitlines() if " INFO " in line or " WARN " in line or " ERROR " in line]
    return lines[-1].split(None, 2)[-1] if lines else ""
