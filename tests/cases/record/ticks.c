// ticks MIB [nap]: takes so much memory, and prints the time without end. Between lines it computes, or naps.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **words) {
    long bytes = atol(words[1]) << 20;
    char *volatile heap = malloc(bytes);
    memset(heap, 1, bytes);
    for (;;) {
        printf("%ld\n", (long)time(0)), fflush(stdout);
        if (count > 2) usleep(200);
        else for (volatile int work = 0; work < 20000; work++) {}
    }
}
