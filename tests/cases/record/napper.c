/* Fills argv[1] MiB, says so, and sleeps. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    long bytes = atol(words[1]) << 20;
    char *volatile heap = malloc(bytes);
    memset(heap, 1, bytes);
    puts("ready"), fflush(stdout);
    for (;;) sleep(1);
}
