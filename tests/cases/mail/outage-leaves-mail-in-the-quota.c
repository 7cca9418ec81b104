/* Rank 0 sends 48 MiB, and then allocates 80 MiB. Rank 1 works for 3 s from the first message, and then receives the rest. */
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#include "tidewater.h"

enum { MESSAGES = 48, FIRST_PORT = 16 };
static char message[1 << 20];

int main(void) {
    if (tw_me() == 1) {
        tw_recv_from(0, message, 1, NULL);
        for (int step = 0; step < 30; step++) usleep(100000);
        for (int i = 0; i < MESSAGES; i++)
            if (tw_port_recv(FIRST_PORT + i, 0, TW_FOREVER, message, sizeof message, NULL)) return 3;
        return 0;
    }
    sleep(3);
    for (int i = 0; i < MESSAGES; i++) tw_port_send(FIRST_PORT + i, 1, message, sizeof message);
    tw_send(1, message, 1);
    dprintf(1, "sent\n");
    if (mmap(NULL, 80 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return perror("mmap"), 1;
    printf("done\n");
}
