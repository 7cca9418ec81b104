/* The ranks take turns. Each takes a checkpoint while it has 12 MiB of mail, and then reads that mail. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    static char message[64 << 10];
    uint64_t rank = tw_rank();
    if (rank) tw_recv_from(rank - 1, message, 1, NULL);
    for (int nth = 0; nth < 192; nth++) tw_send(rank, message, sizeof message);
    tw_checkpoint();
    for (int nth = 0; nth < 192; nth++) tw_recv_from(rank, message, sizeof message, NULL);
    puts("saved"), fflush(stdout);
    if (rank + 1 < tw_size()) tw_send(rank + 1, message, 1);
    for (;;) sleep(1000);
}
