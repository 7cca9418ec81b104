/* Rank 0 sends rank 1 one byte on each of COUNT ports in turn, and waits for a word after each thousand. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char byte = 0;
    for (uint64_t port = 16; port < 16 + (uint64_t)atol(argv[1]); port++) {
        if (tw_rank() == 0 ? tw_port_send(port, 1, &byte, 1) : tw_port_recv(port, 0, TW_FOREVER, &byte, 1, NULL)) return 3;
        if (port % 1000 == 0 && (tw_rank() == 0 ? tw_recv_from(1, &byte, 1, NULL) : tw_send(0, &byte, 1))) return 4;
    }
    if (tw_rank() == 1) puts("done"), fflush(stdout);
    return pause();
}
