/* Writes a file of 135 MiB in small pieces, and reads it back. */
#include <stdio.h>

int main(void) {
    enum { WORDS = 135 << 17 };
    FILE *file = fopen("/tmp/scratch", "w+");
    long good = 0, word;
    for (word = 0; word < WORDS; word++) fwrite(&word, sizeof word, 1, file);
    rewind(file);
    while (fread(&word, sizeof word, 1, file) && word == good) good++;
    printf("%ld MiB\n", good >> 17);
}
