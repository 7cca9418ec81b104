/* Rank 1 sends more than an inbox takes, and exits. Rank 0 receives it after 25 s. With an argument, rank 1 lives on instead. */
#include <stdio.h>
#include <unistd.h>

#include "tidewater.h"

enum { MESSAGES = 7 };
static char message[1 << 20];

int main(int argc, char **argv) {
    if (tw_me() == 1) {
        for (int i = 0; i < MESSAGES; i++) tw_send(0, message, sizeof message);
        tw_checkpoint();
        dprintf(1, "sent\n");
        return argc > 1 ? sleep(25) : 0;
    }
    sleep(25);
    for (int i = 0; i < MESSAGES; i++)
        if (tw_recv_from(1, message, sizeof message, NULL)) return 3;
    printf("received\n");
}
