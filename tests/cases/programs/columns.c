/* Maps data.bin as a matrix of 1,200 rows of 128 KiB, and adds up its first 2,000 columns, each from the bottom up, or with "down" from the top. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

enum { ROWS = 1200, ROW_WORDS = 16384, COLUMNS = 2000 };

int main(int argc, char **argv) {
    const volatile long (*matrix)[ROW_WORDS] = mmap(NULL, ROWS * sizeof *matrix, PROT_READ, MAP_PRIVATE, open("data.bin", O_RDONLY), 0);
    long sum = 0, is_down = !strcmp(argv[1], "down");
    for (int column = 0; column < COLUMNS; column++) {
        for (int row = 0; row < ROWS; row++) sum += matrix[is_down ? row : ROWS - 1 - row][column];
        dprintf(2, ".");
    }
    printf("%ld\n", sum);
}
