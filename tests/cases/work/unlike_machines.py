"""A cluster whose machines differ. One node is shown another model of processor, as it starts."""
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, skip


def compile_c(name, *flags):
    """With the plain compiler, so it is linked dynamically."""
    program = SCRATCH / Path(name).stem
    subprocess.run(["gcc", "-O2", Path(__file__).with_name(name), *flags, "-o", program], check=True)
    return program


def unlike_machines():
    if "cpuid_fault" not in Path("/proc/cpuinfo").read_text():
        skip("this machine cannot make CPUID fault")
    cluster = Cluster(nodes=2)
    cluster.env["node1"] = {"LD_PRELOAD": str(compile_c("other-processor.c", "-shared", "-fPIC"))}
    return cluster
