/* Rank 2 computes for many seconds, says that it is ready, and two seconds later tells rank 1 to receive.
 * Just then rank 0 sends rank 1 48 MiB, and allocates 80 MiB. */
#include <stdio.h>
#include <unistd.h>

#include "tidewater.h"

enum { MESSAGES = 48, FIRST_PORT = 16 };
static char message[1 << 20];

int main(void) {
    if (tw_me() == 2) {
        for (uint64_t i = 0, x = 1; i < 8000000000; i++, x = x * x + 1) __asm__ volatile("" : "+r"(x));
        tw_send(0, message, 1);
        sleep(2);
        return tw_send(1, message, 1);
    }
    tw_recv_from(2, message, 1, NULL);
    if (tw_me() == 1) {
        for (int i = 0; i < MESSAGES; i++)
            if (tw_port_recv(FIRST_PORT + i, 0, TW_FOREVER, message, sizeof message, NULL)) return 3;
        return 0;
    }
    dprintf(1, "ready\n");
    sleep(2);
    for (int i = 0; i < MESSAGES; i++) tw_port_send(FIRST_PORT + i, 1, message, sizeof message);
    void *volatile block = malloc(80 << 20);
    if (!block) return perror("malloc"), 1;
    printf("done\n");
}
