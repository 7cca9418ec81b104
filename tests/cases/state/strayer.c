/* Writes to memory that it has unmapped, waits to be moved, and then has mremap put a buffer at those very addresses. */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

#define MIB ((size_t)1 << 20)

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

static char *map(size_t bytes, int filler) {
    return memset(mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), filler, bytes);
}

int main(void) {
    int64_t first = machine();
    /* Past so many holes, a worker no longer has free addresses fault. */
    char *sieve = mmap(0, 64 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (size_t at = 0; at < 64 * MIB; at += 8192) munmap(sieve + at, 4096);
    char *table = map(100 * MIB, 1), *buffer = map(MIB / 4, 7), *neighbour = map(MIB / 4, 9);
    /* A rehearsal shows where the buffer will go. */
    char *twin = map(MIB / 4, 7), *fence = map(MIB / 4, 9);
    char *place = mremap(twin, MIB / 4, MIB / 2, MREMAP_MAYMOVE), *kept = map(MIB / 4, 9);
    munmap(place, MIB / 2);
    memset(place, 0, MIB / 2);
    tw_checkpoint();
    puts("saved");
    fflush(stdout);

    while (machine() == first) usleep(2000);
    buffer = mremap(buffer, MIB / 4, MIB / 2, MREMAP_MAYMOVE);
    memset(buffer + MIB / 4, 8, MIB / 4);
    size_t wrong = 0;
    for (size_t at = 0; at < 100 * MIB; at += 4096) wrong += table[at] != 1;
    sleep(4);
    for (size_t at = 0; at < MIB / 4; at++) wrong += buffer[at] != 7;
    printf("%zu bytes have changed, and the buffer is %s\n", wrong, buffer == place ? "in place" : "elsewhere");
    return neighbour[0] != 9 || fence[0] != 9 || kept[0] != 9;
}
