/* Rank 0 sends itself one large message and takes it, so that its worker's room grows. Then each rank in turn waits for its word, sends
 * itself 6 MiB that it never receives, says so, and passes the word on. */
#include <stdio.h>
#include <stdlib.h>
#include <tidewater.h>
#include <unistd.h>

static char message[1 << 20];

int main(void) {
    if (tw_rank() == 0) {
        size_t len = 15 << 20;
        char *large = malloc(len);
        if (!large || tw_send(0, large, len) || tw_recv_from(0, large, len, NULL)) return 2;
        free(large);
    } else if (tw_recv_from(tw_rank() - 1, message, 1, NULL)) return 3;
    for (int nth = 0; nth < 6; nth++)
        if (tw_send(tw_rank(), message, sizeof message)) return 4;
    puts("full"), fflush(stdout);
    if (tw_rank() + 1 < tw_size() && tw_send(tw_rank() + 1, message, 1)) return 5;
    return sleep(600);
}
