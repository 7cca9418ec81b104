/* Rank 0 writes a file of 64 MiB, and any other one line. Each then prints until it is stopped. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    char name[32];
    sprintf(name, "result-%d", (int)tw_rank());
    FILE *file = fopen(name, "w");
    for (int line = 0; line < (tw_rank() ? 1 : 1 << 23); line++) fputs("results\n", file);
    if (fclose(file)) return 2;
    // A shared mapping keeps all of a large file in memory.
    if (mmap(0, tw_rank() ? 8 : 64 << 20, PROT_READ, MAP_SHARED, open(name, O_RDONLY), 0) == MAP_FAILED) return 1;
    puts("written");
    for (;;) puts("on"), fflush(stdout), usleep(100000);
}
