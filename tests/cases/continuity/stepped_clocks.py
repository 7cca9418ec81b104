"""A cluster of three machines whose wall clocks are stepped together, as by a time server that has been put right."""
import struct
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, build, cannot_tell, until

NAPPER = build(Path(__file__).with_name("napper.c"))


class SteppedCluster(Cluster):
    def __init__(self, nodes=3, only=None):
        super().__init__(nodes=nodes)
        self.step_file, shim = SCRATCH / "step", SCRATCH / "stepped-clock.so"
        subprocess.run(["gcc", "-shared", "-fPIC", Path(__file__).with_name("stepped-clock.c"), "-o", shim], check=True)
        self.step_file.write_bytes(bytes(8))
        self.env = {name: {"LD_PRELOAD": str(shim), "CLOCK_STEP": str(self.step_file)} for name in only or self.commands}

    def step(self, seconds):
        with self.step_file.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    def nap(self, *seconds):
        job = self.detach(NAPPER, "--", *seconds)
        until(lambda: "asleep" in self.call("logs", job)[1], 20) or cannot_tell("the job did not start")
        return job

    def move_away(self, job):
        for thread in self.listing("threads", job):
            self.call("move", job, "--to", "node1" if thread["node"] == "node0" else "node0", limit=5)
