/* wild HOW: the last rank touches memory that it does not have, while the others wait. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20 };

static char *map(int flags) { return mmap(NULL, MIB, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0); }

static __attribute__((noinline)) int leap(size_t bytes) {
    volatile char work[bytes];
    work[0] = 1;
    return work[0];
}

int main(int argc, char **argv) {
    const char *how = argv[1], *rank = getenv("TIDEWATER_RANK");
    volatile char *wild = map(strcmp(how, "shared") ? MAP_PRIVATE : MAP_SHARED);
    map(MAP_PRIVATE);
    if (rank && !atoi(rank)) return sleep(20);
    wild[0] = 1;
    if (!strcmp(how, "index")) wild -= 8L << 30;
    else if (!strcmp(how, "frame")) return !leap(8L << 30);
    else if (!strcmp(how, "break")) wild = (char *)sbrk(0) + MIB;
    else if (!strcmp(how, "remapped")) mremap((char *)wild, MIB, 64 * MIB, MREMAP_MAYMOVE);
    else munmap((char *)wild, MIB);
    if (!strcmp(how, "forked")) {
        if (!fork()) _exit(map(MAP_PRIVATE)[0]);
        wait(NULL);
    }
    if (!strcmp(how, "moved") && write(1, "unmapped\n", 9) == 9) sleep(rank ? 6 : 0);
    return wild[0] > 1;
}
