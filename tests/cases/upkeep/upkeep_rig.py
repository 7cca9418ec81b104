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


def is_healthy(cluster):
    """One command gives up if an election takes long."""
    return until(lambda: cluster.call("health", "--wait", limit=30)[0] == 0, 120)


def await_health(cluster):
    is_healthy(cluster) or missed(f"health was not content before the trigger: {' '.join(''.join(cluster.call('health')[1:]).split())[-300:]}")


def takes_a_write(cluster):
    return until(lambda: cluster.call("tenant", "set", "default", "--weight=2", limit=30)[0] == 0, 120)


def move_heads(cluster, *indexes):
    """Gives these heads a new address in their certificates, in every flag and in the config."""
    def moved(word):
        for port in [cluster.port + 10 * index + offset for index in indexes for offset in range(3)]:
            word = str(word).replace(f"127.0.0.1:{port}", f"127.0.0.2:{port}")
        return word

    for index in indexes:
        cluster.certs("controller", f"head{index}", "--host", "127.0.0.2")
    cluster.commands = {name: list(map(moved, words)) for name, words in cluster.commands.items()}
    cluster.config.write_text(moved(cluster.config.read_text()))


def leader(cluster):
    """The index of the controller that leads."""
    link = until(lambda: cluster.call("dashboard")[1], 60) or missed("no controller leads")
    return next(index for index, url in enumerate(cluster.urls) if link.startswith(url))


def last_words(cluster, name):
    """The last thing that the member's own log says, apart from etcd's records."""
    lines = [line for line in cluster.log(name).splitlines() if " INFO " in line or " WARN " in line or " ERROR " in line]
    return lines[-1].split(None, 2)[-1] if lines else ""
