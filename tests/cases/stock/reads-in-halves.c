/* reads-in-halves LIBRARY: maps it, and prints the sum of each half, with a pause after the first. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **args) {
    int file = open(args[count - 1], O_RDONLY);
    size_t len = lseek(file, 0, SEEK_END), sum = 0;
    unsigned char *bytes = mmap(NULL, len, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0);
    for (size_t at = 0; at < len; at++) {
        sum += bytes[at];
        if (at == len / 2) dprintf(1, "%zu\n", sum), sleep(9);
    }
    printf("%zu\n", sum);
}
