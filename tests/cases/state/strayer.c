/* Writes to memory that it has unmapped, waits to be moved, and then has mremap put a buffer at those very addresses. */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

#define MIB ((size_t)1 << 20)
#define PART (3 * MIB)

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

static char *map(size_t bytes, int filler) {
    return memset(mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), filler, bytes);
}

int main(void) {
    int64_t first = machine();
    /* Past so many holes, a worker no longer fences the addresses that a thread has yet to use. */
    size_t step = 2 * MIB + 8192, holes = 8200;
    char *sieve = mmap(0, holes * step, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    for (size_t nth = 0; nth < holes; nth++) munmap(sieve + nth * step, step - 4096);
    /* This uses up the two ranges that were fenced before. */
    for (char *last = 0, *next, jumps = 0; jumps < 3; last = next) {
        next = mmap(0, PART, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        jumps += next + PART != last;
    }
    char *table = map(100 * MIB, 1), *buffer = map(PART, 7), *neighbour = map(PART, 9);
    /* Mappings go downwards, and one that has grown gets as much room again after it. */
    char *place = neighbour - 4 * PART;
    memset(place, 0, 2 * PART);
    tw_checkpoint();
    puts("saved");
    fflush(stdout);

    while (machine() == first) usleep(2000);
    buffer = mremap(buffer, PART, 2 * PART, MREMAP_MAYMOVE);
    memset(buffer + PART, 8, PART);
    size_t wrong = 0;
    for (size_t at = 0; at < 100 * MIB; at += 4096) wrong += table[at] != 1;
    sleep(4);
    for (size_t at = 0; at < PART; at++) wrong += buffer[at] != 7;
    printf("%zu bytes have changed, and the buffer is %s\n", wrong, buffer == place ? "in place" : "elsewhere");
    return neighbour[0] != 9;
}
