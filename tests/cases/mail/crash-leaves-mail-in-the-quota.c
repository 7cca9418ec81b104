/* Rank 1 works for 9 s, says that it is ready, and receives. Rank 0 sends it 48 MiB two seconds later, and then allocates 80 MiB. */
#include <stdio.h>
#include <unistd.h>

#include "tidewater.h"

enum { MESSAGES = 48, FIRST_PORT = 16 };
static char message[1 << 20];

int main(void) {
    if (tw_me() == 1) {
        sleep(9);
        tw_send(0, message, 1);
        for (int i = 0; i < MESSAGES; i++)
            if (tw_port_recv(FIRST_PORT + i, 0, TW_FOREVER, message, sizeof message, NULL)) return 3;
        return 0;
    }
    tw_recv_from(1, message, 1, NULL);
    dprintf(1, "ready\n");
    sleep(2);
    for (int i = 0; i < MESSAGES; i++) tw_port_send(FIRST_PORT + i, 1, message, sizeof message);
    void *volatile block = malloc(80 << 20);
    if (!block) return perror("malloc"), 1;
    printf("done\n");
}
