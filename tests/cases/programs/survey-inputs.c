/* Maps as many inputs as its argument says, which are named by number, and reads one byte in every 2 MiB of them. Then it waits for three seconds. */
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    for (int nth = 0; nth < atoi(argv[1]); nth++) {
        char name[16];
        sprintf(name, "%d", nth);
        int file = open(name, O_RDONLY);
        long size = lseek(file, 0, SEEK_END);
        volatile char *table = mmap(NULL, size, PROT_READ, MAP_PRIVATE, file, 0);
        assert(table != MAP_FAILED);
        for (long at = 0; at < size; at += 2 << 20) assert(table[at] == 0);
        close(file);
    }
    sleep(3);
}
