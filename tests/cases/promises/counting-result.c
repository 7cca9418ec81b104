/* Rank 0 makes a file of 64 MiB. It then counts for ever, and writes each number at the start of the file before it prints it. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#include <tidewater.h>

static char part[1 << 20];

int main(void) {
    if (tw_rank() > 0) return pause();
    int file = open("result", O_WRONLY | O_CREAT, 0644);
    for (int i = 0; i < 64; i++)
        if (write(file, part, sizeof part) != sizeof part) return 1;
    // A shared mapping keeps all of a large file in memory.
    if (mmap(0, 64 << 20, PROT_READ, MAP_SHARED, open("result", O_RDONLY), 0) == MAP_FAILED) return 1;
    for (long count = 1;; count++) {
        if (pwrite(file, &count, sizeof count, 0) != sizeof count) return 1;
        dprintf(1, "%ld\n", count);
        usleep(2000);
    }
}
