/* Each rank in turn waits for its word, sends itself 6 MiB that it never receives, says so, and passes the word on. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char message[1 << 20];

int main(void) {
    if (tw_rank() && tw_recv_from(tw_rank() - 1, message, 1, NULL)) return 3;
    for (int nth = 0; nth < 6; nth++)
        if (tw_send(tw_rank(), message, sizeof message)) return 4;
    puts("full"), fflush(stdout);
    if (tw_rank() + 1 < tw_size() && tw_send(tw_rank() + 1, message, 1)) return 5;
    return sleep(600);
}
