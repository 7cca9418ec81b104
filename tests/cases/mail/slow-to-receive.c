/* Every other rank sends rank 0 twelve messages of 1 MiB. Rank 0 takes MIB of memory, and sleeps for 50 seconds before it receives. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char message[1 << 20];
char *volatile heap;

int main(int argc, char **argv) {
    if (tw_rank() == 0) {
        if (!(heap = malloc(atol(argv[1]) << 20))) return 3;
        puts("asleep"), fflush(stdout), sleep(50);
    }
    for (uint64_t nth = 0; nth < 12 * (tw_rank() ? 1 : tw_size() - 1); nth++)
        if (tw_rank() ? tw_send(0, message, sizeof message) : tw_recv(message, sizeof message, NULL)) return 4;
    return 0;
}
