/* Rank 0 writes a large file and tells rank 1, which fails once it has been moved. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#include <tidewater.h>

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

int main(void) {
    char word;
    if (tw_rank() == 0) {
        if (ftruncate(creat("result", 0644), 200 << 20)) return 1;
        // A shared mapping keeps all of a large file in memory.
        return mmap(0, 200 << 20, PROT_READ, MAP_SHARED, open("result", O_RDONLY), 0) == MAP_FAILED || tw_send(1, "", 1) || pause();
    }
    tw_recv_from(0, &word, 1, NULL);
    int64_t here = machine();
    dprintf(1, "written\n");
    while (machine() == here) usleep(10000);
    return 3;
}
