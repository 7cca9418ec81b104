/* huge-input FILE: maps a file whose nth word is n + 1, and checks words at random for ever. */
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int file = open(argv[1], O_RDONLY);
    uint64_t count = lseek(file, 0, SEEK_END) / 8, dice = (uint64_t)&file;
    volatile uint64_t *words = mmap(NULL, count * 8, PROT_READ, MAP_SHARED, file, 0);
    for (;;) {
        uint64_t nth = ((dice = dice * 6364136223846793005 + 1442695040888963407) >> 33) % count, word = words[nth];
        if (word != nth + 1) return printf("word %lu is %lu\n", nth, word), 1;
    }
}
