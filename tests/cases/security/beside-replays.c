/* With one rank: takes and frees 50 MiB over and over. With more: the ranks take turns at 50 MiB, and each checkpoints and then
 * works while it has them. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char *volatile buffer;

int main(void) {
    char word = 0;
    while (tw_size() == 1) {
        buffer = malloc(50 << 20);
        usleep(300000);
        free(buffer);
        puts("ready"), fflush(stdout);
        usleep(300000);
    }
    if (tw_rank() > 0) tw_recv_from(tw_rank() - 1, &word, 1, NULL);
    if (!(buffer = malloc(50 << 20))) return 3;
    tw_checkpoint();
    for (long step = 0; step < 1500000000; step++) ((volatile char *)buffer)[step % 4096]++;
    free(buffer);
    if (tw_rank() + 1 < tw_size()) tw_send(tw_rank() + 1, &word, 1);
    else puts("ready"), fflush(stdout);
    return pause();
}
