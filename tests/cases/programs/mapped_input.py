"""Maps a file of the working folder, changes that file, and reads the mapping."""
from as_job import natively
from rig import SCRATCH, Cluster, build

SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#define HAS(word) !!strstr(argv[1], word)
int main(int argc, char **argv) {
    int protection = PROT_READ | HAS("writable") * PROT_WRITE;
    volatile char *view = mmap(0, 8192, protection, HAS("shared") ? MAP_SHARED : MAP_PRIVATE, open("table", HAS("updating") ? O_RDWR : O_RDONLY), 0);
    printf("%c", *view);
    if (HAS("unmapped")) munmap((char *)view, 8192);
    int file = open("table", O_RDWR | HAS("truncated") * O_TRUNC | HAS("appended") * O_APPEND);
    if (HAS("stored")) *(char *)mmap(0, 4096, PROT_WRITE, MAP_SHARED, file, 0) = 'n';
    else if (write(file, "n", 1) != 1) return 2;
    printf("%c", HAS("unmapped") ? '-' : *view);
}"""


def run_both(*ways: str) -> dict[str, tuple[tuple[int | None, str, str], tuple[int | None, str, str]]]:
    """For each way, the native outcome and the job's. A `large` file is mapped where the job's threads can share it."""
    (SCRATCH / "view.c").write_text(SOURCE)
    program, table, outcomes = build(SCRATCH / "view.c"), SCRATCH / "table", {}
    with Cluster(nodes=2, cpus=1) as cluster:
        for way in ways:
            text = "o" * (8 << 20 if "large" in way else 8192)
            table.write_text(text)
            native = natively([program, way])
            table.write_text(text)
            outcomes[way] = native, cluster.call("run", "--input", "table", program, "--", way)
    return outcomes
