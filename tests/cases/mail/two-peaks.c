/* Rank 0 uses a buffer of MIB, frees it, and tells rank 1, which then keeps such a buffer until rank 0 speaks
 * again. So the job never has two. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char *volatile buffer;

int main(int argc, char **argv) {
    char word = 0;
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (tw_rank() == 1 && tw_recv_from(0, &word, 1, NULL)) return 4;
    if (!(buffer = malloc((size_t)atol(argv[1]) << 20))) return 3;
    if (tw_rank() == 1) {
        puts("ready");
        return tw_recv_from(0, &word, 1, NULL);
    }
    for (long step = 0; step < 1500000000; step++) ((volatile char *)buffer)[step % 4096]++;
    free(buffer);
    if (tw_send(1, &word, 1)) return 5;
    sleep(20);
    puts("done");
    return tw_send(1, &word, 1);
}
