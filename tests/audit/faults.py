"""Random faults, within the fault model, against a cluster on this machine."""
import random, signal, time


def inject(cluster, client, seconds, seed):
    rng, end = random.Random(seed), time.time() + seconds
    machines = [[n] for n in cluster.nodes] + [
        [n for n in cluster.commands if n in (f"head{i}", f"etcd{i}")] for i in range(3) if f"etcd{i}" in cluster.commands]

    def some():
        return rng.sample(list(cluster.commands), rng.choice([1, 1, 2, 3]))

    def crash(names):
        cluster.kill(*names)
        time.sleep(rng.choice([0, 1, 5]))
        cluster.start(*names)

    def pause(pids):
        cluster.signal(signal.SIGSTOP, pids)
        time.sleep(rng.choice([1, 2.5, 3.2, 6]))
        cluster.signal(signal.SIGCONT, pids)

    def lose_disk(names, damage):
        """One machine at a time may lose its disk, so copies get time to be rebuilt around it."""
        time.sleep(12)
        others = [n for n in rng.choice(machines + [[]] * 3) if n not in names]
        client.note(down=names + others)
        cluster.kill(*names, *others)
        for name in names:
            damage(name)
        cluster.start(*names)
        time.sleep(5)
        cluster.start(*others)
        time.sleep(12)

    def old_disk(names):
        cluster.kill(*names)
        for name in names:
            cluster.back_up(name)
        cluster.start(*names)
        lose_disk(names, cluster.restore)

    def corrupt(name):
        for path in (cluster.folder / name).rglob("*"):
            if path.is_file() and path.stat().st_size:
                with open(path, "r+b") as file:
                    for _ in range(1 + path.stat().st_size // 500_000):
                        file.seek(rng.randrange(path.stat().st_size))
                        file.write(b"\xa5")

    def workers(names):
        return [pid for name in names for pid in cluster.family(name)[1:]]

    def node():
        return [rng.choice(cluster.nodes)]

    kinds = {
        "crash": (5, some, crash),
        "crash all": (1, lambda: list(cluster.commands), crash),
        "pause": (3, some, lambda names: pause([pid for n in names for pid in cluster.family(n)])),
        "pause node alone": (1, node, lambda names: pause(cluster.family(names[0])[:1])),
        "pause workers": (1, node, lambda names: pause(workers(names))),
        "kill workers": (2, node, lambda names: cluster.signal(signal.SIGKILL, workers(names))),
        "empty disk": (0.7, lambda: rng.choice(machines), lambda names: lose_disk(names, cluster.wipe)),
        "old disk": (1.2, lambda: rng.choice(machines), old_disk),
        "corrupt disk": (0.7, node, lambda names: lose_disk(names, corrupt)),
    }
    while time.time() < end:
        time.sleep(rng.uniform(1, 5))
        kind = rng.choices(list(kinds), [weight for weight, _, _ in kinds.values()])[0]
        _, choose, act = kinds[kind]
        names = choose()
        client.note(fault=kind, members=names)
        act(names)
        for name, process in list(cluster.running.items()):
            if process.poll() is not None:
                client.note(died=name, status=process.returncode)
                cluster.start(name)
