/* Sends itself one message of 150 MiB, takes a checkpoint, and receives it. Then it waits to be cancelled. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    size_t count = (150 << 20) / sizeof(size_t) + 1, len = count * sizeof(size_t), *block = malloc(len);
    if (!block) return 2;
    for (size_t at = 0; at < count; at++) block[at] = at;
    if (tw_send(tw_me(), block, len)) return 3;
    free(block);
    tw_checkpoint();
    if (!(block = malloc(len)) || tw_recv_from(tw_me(), block, len, NULL)) return 4;
    for (size_t at = 0; at < count; at++)
        if (block[at] != at) return 5;
    puts("done");
    fflush(stdout);
    return sleep(3600);
}
