/* The ranks take turns by the clock. Each takes a buffer of MIB, works, takes a second, and frees both. Then all wait for the
 * moment in which a node can be killed. A replay does not sleep, so the replays all take their first buffers at once. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(int argc, char **argv) {
    size_t bytes = (size_t)atol(argv[1]) << 20;
    sleep(10 * tw_rank());
    char *volatile first = malloc(bytes);
    if (!first) return 3;
    for (long step = 0; step < 500000000; step++) ((volatile char *)first)[step % 4096]++;
    char *volatile second = malloc(bytes);
    if (!second) return 4;
    free(first), free(second);
    puts("ready"), fflush(stdout);
    sleep(10 * (tw_size() - tw_rank()) + 10);
    return 0;
}
