/* Maps data.bin, whose every page begins with its own number, and reads it in order, at random, and through a system call. It does so once
   more after it has filled a heap of as many MiB as its argument says. After each round it says so, and waits for three seconds. */
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

char *volatile heap;

static void look_up(const long (*pages)[512], long count) {
    for (long nth = 0; nth < count; nth++) assert(pages[nth][0] == nth && pages[nth][511] == 0);
    int copy = open("/tmp/copy", O_RDWR | O_CREAT, 0600);
    for (int round = 0; round < 5000; round++) {
        long nth = random() % count, other = random() % count, found;
        assert(pages[nth][0] == nth);
        assert(pwrite(copy, pages[other], 8, 0) == 8 && pread(copy, &found, 8, 0) == 8 && found == other);
    }
    puts("right"), fflush(stdout);
    sleep(3);
}

int main(int argc, char **argv) {
    int file = open("data.bin", O_RDONLY);
    long size = lseek(file, 0, SEEK_END), heap_bytes = atol(argv[1]) << 20;
    void *table = mmap(NULL, size, PROT_READ, MAP_PRIVATE, file, 0);
    look_up(table, size / 4096);
    assert((heap = malloc(heap_bytes)));
    memset(heap, 1, heap_bytes);
    look_up(table, size / 4096);
}
