/* Rank 0 sends 16 MiB on one port, and then a word on another. Rank 1 receives that word first: from rank 0, or with an argument from
 * anyone, or with two by polling. Rank 2, if there is one, polls until rank 1 has it all. */
#include <tidewater.h>

static char message[1 << 20];

int main(int argc, char **argv) {
    while (tw_rank() == 2)
        if (!tw_port_recv(17, 1, 100000000, message, 1, NULL)) return 0;
    if (tw_rank() == 1 && argc > 2)
        while (tw_port_recv(17, 0, 100000000, message, 1, NULL)) {}
    else if (tw_rank() == 1 && tw_port_recv(17, argc > 1 ? TW_ANYONE : 0, TW_FOREVER, message, 1, NULL))
        return 3;
    for (int nth = 0; nth < 16; nth++)
        if (tw_rank() == 0 ? tw_send(1, message, sizeof message) : tw_recv_from(0, message, sizeof message, NULL)) return 4;
    return tw_rank() + 1 < tw_size() && tw_port_send(17, tw_rank() + 1, message, 1);
}
