/* Fills 150 MiB, and then adds up the numbers below 150 over 15 s. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

long *volatile heap;

int main(void) {
    if (!(heap = malloc(150 << 20))) return 1;
    memset(heap, 0, 150 << 20);
    puts("started"), fflush(stdout);
    for (int step = 0; step < 150; step++, usleep(100000)) *heap += step;
    printf("%ld\n", *heap);
}
