/* reuses-addresses LIBRARY: keeps mapping the library over memory that was its own, and only at the end reads it. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **args) {
    int file = open(args[count - 1], O_RDONLY);
    size_t len = lseek(file, 0, SEEK_END), sum = 0;
    unsigned char *bytes = mmap(NULL, len, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    fprintf(stderr, "%zu\n", (size_t)bytes + len / 2);
    sleep(3);
    for (int round = 0; round < 50000; round++) {
        munmap(bytes, len);
        mmap(bytes, len, PROT_READ, MAP_PRIVATE | MAP_FIXED, file, 0);
    }
    for (size_t at = 0; at < len; at++) sum += bytes[at];
    printf("%zu\n", sum);
}
