"""Cuts links between members, in a network namespace of the case's own. Import it before `rig`."""
import os
import subprocess
import sys

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def mark_members(cluster):
    """Gives each member a group of its own, by which its packets are known."""
    for i, name in enumerate(cluster.commands):
        cluster.wrappers[name] = ["setpriv", "--clear-groups", f"--regid={7000 + i}"]


def cut(cluster, *pairs):
    """For each pair, drops all that the first sends on connections that it has dialled to the second. No pairs heals."""
    port = lambda name: cluster.port + (50 + int(name[4:]) if name.startswith("node") else 10 * int(name[4:]))
    marks = "".join(f"meta skgid {7000 + i} meta mark set {1 + i}\n" for i in range(len(cluster.commands)))
    drops = "".join(f"meta mark {1 + list(cluster.commands).index(a)} tcp dport {port(b)} drop\n" for a, b in pairs)
    rules = "flush ruleset\ntable ip t {\nchain o {\ntype filter hook output priority 0;\n%s}\nchain i {\ntype filter hook input priority 0;\n%s}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=rules % (marks, drops), text=True, check=True)


def leader(cluster):
    is_ready = lambda url: subprocess.run(["curl", "-skf", "--noproxy", "*", "-m1", url + "/readyz"], capture_output=True, check=False).returncode == 0
    return next((f"head{i}" for i, url in enumerate(cluster.urls) if is_ready(url)), None)
