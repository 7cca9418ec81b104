"""What the cases about large files share."""
import filecmp
import subprocess
import tempfile
from pathlib import Path

from rig import SCRATCH, Cluster, build

PROGRAM = build(Path(__file__).parent / "files/large-files.c")


def run_natively(*args: object) -> tuple[str, Path]:
    """Returns what the program prints, and the folder with its files."""
    folder = Path(tempfile.mkdtemp(dir=SCRATCH))
    done = subprocess.run([PROGRAM, *map(str, args)], cwd=folder, env={"TMPDIR": str(SCRATCH)}, check=True, capture_output=True, text=True)
    return done.stdout, folder


def fetches_the_same(cluster: Cluster, job: str, right: Path, ranks: int = 1) -> bool:
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        status, _, err = cluster.call("fetch", job, cwd=folder)
        print(err, end="")
        files = [path for path in Path(folder).rglob("*") if path.is_file()]
        is_same = all(filecmp.cmp(path, right / path.name.split(".")[0], shallow=False) for path in files)
        return status == 0 and is_same and len(files) == ranks * len(list(right.iterdir()))


def volumes(cluster: Cluster, node: str) -> list[Path]:
    return sorted((cluster.folder / node / "volumes").glob("*"))


def stored_mib(cluster: Cluster, *nodes: str) -> float:
    """What the volumes take of these nodes' disks, or of all that run."""
    folders = [cluster.folder / node / "volumes" for node in nodes or cluster.nodes if nodes or node in cluster.running]
    lines = subprocess.run(["du", "-sk", *folders], capture_output=True, text=True, check=False).stdout.splitlines()
    return sum(int(line.split()[0]) for line in lines) / 1024
