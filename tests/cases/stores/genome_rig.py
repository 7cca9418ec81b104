"""A small study for examples/genome, and the check of its merged alignments against a native run's."""
import gzip
import os
from pathlib import Path

from stores_rig import HERE, SCRATCH, Cluster, demand

# isort: split
from rig import BIN
from stock_rig import make_reads, native, need

EXAMPLE = HERE.parents[2] / "examples/genome"
SAMPLES, READS = 6, 5000


def make_study(folder: Path) -> None:
    need("bwa", "samtools")
    make_reads(SAMPLES * READS, 150)
    for inner in "index", "reads":
        (folder / inner).mkdir(parents=True)
    native("bwa", "index", "-p", folder / "index/genome", "ref.fa")
    lines = (SCRATCH / "reads.fq").read_bytes().splitlines(keepends=True)
    for nth in range(SAMPLES):
        (folder / f"reads/{nth}.fq.gz").write_bytes(gzip.compress(b"".join(lines[4 * READS * nth:][:4 * READS])))
        native("sh", "-c", rf"bwa mem -R '@RG\tID:{nth}\tSM:{nth}' {folder}/index/genome {folder}/reads/{nth}.fq.gz | samtools sort -o {nth}.bam")
    native("sh", "-c", "samtools merge native.bam ?.bam")


def environment(cluster: Cluster) -> dict[str, str]:
    return os.environ | {"TIDEWATER_CONFIG": str(cluster.config), "PATH": f"{BIN.parent}:{os.environ['PATH']}"}


def check_merged(folder: Path) -> None:
    demand((folder / "merged.bam.bai").exists(), "there is no index")
    merged = native("samtools", "view", folder / "merged.bam")
    demand(merged.count("\n") >= SAMPLES * READS and merged == native("samtools", "view", "native.bam"), "the alignments are not the native ones")
