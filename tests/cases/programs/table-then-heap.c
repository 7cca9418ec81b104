/* Reads its mapping of data.bin a few times, so that the node keeps all of it, and then fills a heap of as many MiB as its argument says. It does that three times. */
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int file = open("data.bin", O_RDONLY);
    long size = lseek(file, 0, SEEK_END), heap_bytes = atol(argv[1]) << 20;
    volatile char *table = mmap(NULL, size, PROT_READ, MAP_PRIVATE, file, 0);
    puts("started"), fflush(stdout);
    for (int round = 0; round < 3; round++) {
        for (int pass = 0; pass < 5; pass++) {
            for (long at = 0; at < size; at += 4096) assert(table[at] == 1);
            usleep(250000);
        }
        volatile char *heap = malloc(heap_bytes);
        assert(heap);
        for (long at = 0; at < heap_bytes; at += 4096) heap[at] = 1;
        sleep(1);
        free((char *)heap);
    }
}
