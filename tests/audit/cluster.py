"""A cluster on this machine, put together from the commands in docs/OPERATIONS.md."""
import os, shutil, signal, subprocess, time
from pathlib import Path


class Cluster:
    """Members are named node0, head0, etcd0 and so on. Each has a folder and a log in `folder`."""

    def __init__(self, binary, folder, port, nodes=4, heads=3, cpus=0.75, memory="2GiB", per_machine=1):
        self.folder, self.running, self.commands = Path(folder), {}, {}
        self.folder.mkdir(parents=True)
        keys, self.config = self.folder / "keys", self.folder / "admin.toml"

        def certs(*args):
            return subprocess.check_output([binary, "certs", "--dir", keys, *args], stderr=subprocess.DEVNULL)

        def each_head(form):
            return [form.format(*range(port + 10 * i, port + 10 * i + 5)) for i in range(heads)]

        certs("init")
        peers = ",".join(each_head("127.0.0.1:{0}"))
        for i in range(heads):
            certs("controller", f"head{i}", "--host", "127.0.0.1")
            common = ["--credentials", keys / f"head{i}"]
            self.commands[f"head{i}"] = [
                binary, "controller", *common, "--admin-token-file", keys / "admin.token",
                "--listen", each_head("127.0.0.1:{0}")[i], "--http", each_head("127.0.0.1:{1}")[i]]
            if "AUDIT_CELL_NODES" in os.environ:
                self.commands[f"head{i}"] += ["--cell-nodes", os.environ["AUDIT_CELL_NODES"]]
            if heads > 1:
                self.commands[f"head{i}"] += ["--peers", peers, "--etcd", ",".join(each_head("https://127.0.0.1:{2}"))]
                self.commands[f"etcd{i}"] = [binary, "etcd", *common, "--index", str(i),
                                             *each_head("--member=127.0.0.1:{2},{3},{4}")]
        self.nodes = [f"node{i}" for i in range(nodes)]
        for i, name in enumerate(self.nodes):
            certs("node", name)
            self.commands[name] = [
                binary, "node", "--name", name, "--machine", f"node{i - i % per_machine}",
                "--credentials", keys / name, "--controllers", peers,
                "--listen", f"127.0.0.1:{port + 50 + i}", "--cpus", str(cpus), "--memory", memory]
        self.config.write_bytes(certs("config", *each_head("https://127.0.0.1:{1}")))

    def __enter__(self):
        self.start(*self.commands)
        return self

    def __exit__(self, *_):
        self.kill(*list(self.running))

    def start(self, *names):
        for name in names:
            with open(self.folder / f"{name}.log", "a") as log:
                self.running[name] = subprocess.Popen([*self.commands[name], "--dir", self.folder / name],
                                                      stdout=log, stderr=log, start_new_session=True)

    def family(self, name):
        """The member's process and its children."""
        pid = self.running[name].pid
        pids = [pid]
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            try:
                pids += map(int, path.read_text().split())
            except OSError:
                pass
        return pids

    def signal(self, number, pids):
        for pid in pids:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def kill(self, *names):
        self.signal(signal.SIGKILL, [pid for name in names for pid in self.family(name)])
        for name in names:
            self.running.pop(name).wait()
        time.sleep(0.2)

    def back_up(self, name):
        shutil.rmtree(self.folder / f"{name}.old", ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.folder / name, self.folder / f"{name}.old"])

    def wipe(self, name):
        shutil.rmtree(self.folder / name, ignore_errors=True)

    def restore(self, name):
        self.wipe(name)
        (self.folder / f"{name}.old").rename(self.folder / name)
