// Prints a checksum of a file for each way of reading it, so many times over.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static void show(const char *way, const unsigned char *bytes, size_t len) {
    unsigned long sum = 0;
    assert(bytes != MAP_FAILED);
    for (size_t at = 0; at < len; at++) sum = sum * 1000003 + bytes[at];
    printf("%s %zu %lx\n", way, len, sum);
}

int main(int count, char **words) {
    struct stat about;
    int file = open(words[1], O_RDONLY);
    assert(count == 3 && !fstat(file, &about));
    size_t len = about.st_size;
    unsigned char *buffer = malloc(len + 9);
    for (int round = atoi(words[2]); round; round--) {
        show("pread", buffer, pread(file, buffer, len + 9, round));
        struct iovec parts[] = {{buffer + len - len / 3, len / 3}, {buffer, 0}, {buffer, len - len / 3}};
        show("preadv", buffer, preadv(file, parts, 3, 0));
        show("past the end", buffer, pread(file, buffer, 9, len + round));
        unsigned char *shared = mmap(0, len, PROT_READ, MAP_SHARED, file, 0);
        int copy = open("/tmp", O_RDWR | O_TMPFILE, 0600);
        assert(write(copy, shared + len / 2, 5 << 20) == 5 << 20);
        off_t from = round;
        assert(sendfile(copy, file, &from, 9 << 20) == 9 << 20);
        show("write and sendfile", buffer, pread(copy, buffer, len, 0));
        close(copy);
        show("shared", shared, (len + 4095) & ~4095ul);
        unsigned char *private = mmap(0, len - 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 4096);
        show("private", private, len - 4096);
        munmap(private, len - 4096);
    }
}
