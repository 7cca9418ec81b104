/* room-is-needed HOW: rank 0 has 100 MiB, and sends rank 1 as much. Then somebody needs nearly all that is left of a quota of 400 MiB:
 *   allocate  rank 0 allocates it, two seconds after it has heard that all was received. Rank 1 takes eight seconds to receive.
 *   stream    rank 2 allocates it, while rank 0 sends for ever.
 *   message   rank 2 needs it as room for one message to itself.
 *   unread    rank 1 allocates it before it receives, which cannot fit. */
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <tidewater.h>
#include <unistd.h>

#define IS(name) (!strcmp(argv[1], name))
static char part[1 << 20];
char *volatile heap;

static int allocate(size_t mib) {
    if (!(heap = malloc(mib << 20))) exit(3);
    return 0;
}

int main(int argc, char **argv) {
    prctl(PR_SET_TSC, PR_TSC_ENABLE); /* So that its busy waits log nothing. */
    int parts = IS("stream") ? 1 << 30 : 100;
    if (tw_me() == 0) {
        allocate(100);
        for (int nth = 0; nth < parts; nth++) tw_send(1, part, sizeof part), nth == 99 && tw_port_send(17, 1, part, 1);
        tw_recv_from(1, part, 1, NULL);
        puts("received"), fflush(stdout);
        if IS("allocate") sleep(2), allocate(260), exit(42);
    } else if (tw_me() == 1) {
        if IS("unread") tw_port_recv(17, 0, TW_FOREVER, part, 1, NULL), allocate(260), exit(42);
        for (int nth = 0; nth < parts; nth++) {
            tw_recv_from(0, part, sizeof part, NULL);
            if IS("allocate") for (uint64_t began = __builtin_ia32_rdtsc(); __builtin_ia32_rdtsc() - began < 200000000;) {}
            if (nth == 99) tw_send(0, part, 1), tw_send(2, part, 1);
        }
    } else {
        tw_recv_from(1, part, 1, NULL);
        if IS("stream") allocate(260), exit(42);
        if IS("message") allocate(120), tw_send(2, heap, 120 << 20), exit(42);
    }
    for (;;) sleep(1);
}
