// Writes up to so many MiB to a file, reads it back, and prints both counts. With a second argument it then exits with 1.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char block[1 << 20];

int main(int count, char **args) {
    FILE *file = tmpfile();
    long written = 0, seen = 0;
    memset(block, 1, sizeof block);
    while (count > 1 && written < atol(args[1]) && write(fileno(file), block, sizeof block) == sizeof block) written++;
    rewind(file);
    while (fread(block, sizeof block, 1, file)) seen++;
    if (ferror(file)) perror("read");
    printf("%ld %ld\n", written, seen);
    return count > 2;
}
