/* Rank 0 sends itself 48 MiB, and asks for 80 MiB more. That must be refused after five seconds, and it then makes do without.
 * The other ranks wait for it. */
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#include "tidewater.h"

enum { MESSAGES = 48, FIRST_PORT = 16 };
static char message[1 << 20];

int main(void) {
    if (tw_me() != 0) return tw_recv_from(0, message, 1, NULL);
    sleep(3);
    for (int i = 0; i < MESSAGES; i++) tw_port_send(FIRST_PORT + i, 0, message, sizeof message);
    dprintf(1, "sent\n");
    puts(mmap(NULL, 80 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED ? "refused" : "granted");
    for (unsigned rank = 1; rank < tw_size(); rank++) tw_send(rank, message, 1);
}
