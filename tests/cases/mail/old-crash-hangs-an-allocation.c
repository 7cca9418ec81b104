/* Rank 0 sends rank 1 48 MiB, and asks for 80 MiB that it can do without. Then it tells rank 1, which looks for that word at the given interval, to receive. */
#include <stdio.h>
#include <unistd.h>

#include "tidewater.h"

enum { MESSAGES = 48, FIRST_PORT = 16 };
static char message[1 << 20];

int main(int argc, char **argv) {
    if (tw_me() == 1) {
        tw_checkpoint();
        dprintf(1, "saved\n");
        sleep(10);
        tw_send(0, message, 1);
        while (tw_port_recv(TW_DEFAULT_PORT, 0, 0, message, 1, NULL) == TW_TIMED_OUT) sleep(atoi(argv[1]));
        for (int i = 0; i < MESSAGES; i++)
            if (tw_port_recv(FIRST_PORT + i, 0, TW_FOREVER, message, sizeof message, NULL)) return 3;
        return 0;
    }
    tw_recv_from(1, message, 1, NULL);
    for (int i = 0; i < MESSAGES; i++) tw_port_send(FIRST_PORT + i, 1, message, sizeof message);
    void *volatile block = malloc(80 << 20);
    tw_send(1, message, 1);
    printf(block ? "done with it\n" : "done without it\n");
}
