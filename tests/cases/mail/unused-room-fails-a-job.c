/* Rank 0 sends itself 64 MiB and receives half. Then rank 1 sends itself 80 MiB, while rank 0 waits for it. */
#include <tidewater.h>

static char message[1 << 20];

int main(void) {
    uint64_t me = tw_rank();
    if (me == 1 && tw_recv_from(0, message, 1, NULL)) return 3;
    for (int nth = 0; nth < (me ? 80 : 64); nth++)
        if (tw_send(me, message, sizeof message)) return 4;
    for (int nth = 0; me == 0 && nth < 32; nth++)
        if (tw_recv_from(0, message, sizeof message, NULL)) return 5;
    return tw_send(1 - me, message, 1) || (me == 0 && tw_recv_from(1, message, 1, NULL));
}
