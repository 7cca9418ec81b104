/* Loads that each wait for one thing, for ever: planted_waits KIND. */
#include <fcntl.h>
#include <stdio.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>

static char heap[32 << 20], *volatile large;
static volatile char sink;

static int64_t nap(void *argument, size_t len) { return usleep(300000); }

int main(int argc, char **argv) {
    tw_main();
    const char *kind = argv[1];
    puts("begun"), fflush(stdout);
    if (!strcmp(kind, "large")) large = malloc(300 << 20), kind = "sleep";
    for (char turn = 1;; turn++) {
        if (!strcmp(kind, "sleep")) {
            sleep(1);
        } else if (!strcmp(kind, "peer")) { /* Rank 0 sleeps, and the others wait for it. */
            tw_rank() ? tw_recv_from(0, &turn, 1, NULL) : (int)sleep(1);
        } else if (!strcmp(kind, "log")) { /* The time must be logged before a message may leave. */
            struct timespec now;
            tw_send(!tw_rank(), &turn, clock_gettime(CLOCK_REALTIME, &now) + 1);
            tw_recv_from(!tw_rank(), &turn, 1, NULL);
        } else if (!strcmp(kind, "checkpoint")) {
            sink = turn, tw_checkpoint();
        } else if (!strcmp(kind, "spawn")) {
            tw_thread child;
            int64_t result;
            tw_spawn(nap, NULL, 0, &child), tw_join(child, &result);
        } else if (!strcmp(kind, "store")) { /* Past 32 MiB, a file lies on the nodes' disks. */
            int file = open("large", O_WRONLY | O_CREAT, 0600);
            for (int part = 0; part < 96; part++) sink = write(file, memset(heap, turn + part, 1 << 20), 1 << 20);
            close(file);
        } else if (!strcmp(kind, "hold")) {
            sink = *(char *)memset(heap, turn, sizeof heap), usleep(10000);
        }
    }
}
