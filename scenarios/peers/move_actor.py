"""move_actor.py REPEATS KIB...: moves a stateful Ray actor between two nodes on this machine.

Ray cannot move a running actor, so the program does what Ray's users do: it hands the state to a
new actor through the object store. `fresh` starts that actor then; `standby` has one waiting.
"""

import os
import sys
import time

os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
# Whatever its name, this is what keeps Ray from swapping loopback for the machine's own address.
os.environ["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"
import numpy
import ray
from ray.cluster_utils import Cluster


@ray.remote(num_cpus=0)
class Worker:
    def fill(self, kib):
        self.heap = numpy.random.default_rng().integers(1 << 62, size=kib * 128)

    def save(self):
        return self.heap

    def load(self, heap):
        # What comes from the object store is read-only.
        self.heap = heap.copy()

    def last(self):
        return int(self.heap[-1])


def start_on(node):
    return Worker.options(resources={node: 0.01}).remote()


def move_ms(kib, standby):
    old, new = start_on("here"), standby and start_on("there")
    ray.get([old.fill.remote(kib)] + ([new.fill.remote(1)] if standby else []))
    expected = ray.get(old.last.remote())
    began = time.monotonic()
    new = new or start_on("there")
    ray.get(new.load.remote(old.save.remote()))
    elapsed = time.monotonic() - began
    assert ray.get(new.last.remote()) == expected
    ray.kill(old)
    ray.kill(new)
    return elapsed * 1e3


cluster = Cluster()
try:
    for name in "here", "there":
        cluster.add_node(num_cpus=2, resources={name: 1}, object_store_memory=2 << 30,
                         node_ip_address="127.0.0.1", include_dashboard=False)
    ray.init(address=cluster.address, _node_ip_address="127.0.0.1", log_to_driver=False)
    for kib in map(int, sys.argv[2:]):
        for _ in range(int(sys.argv[1])):
            print(f"fresh_{kib} {move_ms(kib, False)}\nstandby_{kib} {move_ms(kib, True)}")
finally:
    ray.shutdown()
    cluster.shutdown()
