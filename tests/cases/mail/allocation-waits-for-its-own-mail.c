/* Once the quota lets it have 100 MiB, rank 0 sends as much. Rank 1 receives that and computes until it is on another machine. If it is on
 * another one before it has begun to receive, it first tries to allocate 260 MiB. Nothing makes that part of its log safe. */
#include <stdio.h>
#include <stdlib.h>
#include <tidewater.h>
#include <unistd.h>

#define MACHINE() tw_call_(10, 0, 0, 0, 0)
static char part[1 << 20];
char *volatile heap;

int main(void) {
    if (tw_me() == 0) {
        while (!(heap = malloc(100 << 20))) sleep(1);
        tw_send(1, part, 1), tw_recv_from(1, part, 1, NULL), tw_send(1, part, 1);
        for (int nth = 0; nth < 100; nth++) tw_send(1, part, sizeof part);
        puts("sent"), fflush(stdout);
        return tw_recv_from(1, part, 1, NULL);
    }
    tw_recv_from(0, part, 1, NULL);
    uint64_t first = MACHINE();
    tw_send(0, part, 1), tw_recv_from(0, part, 1, NULL);
    if (MACHINE() != first) heap = malloc(260 << 20), puts("tried");
    for (int nth = 0; nth < 100; nth++) tw_recv_from(0, part, sizeof part, NULL);
    while (MACHINE() == first)
        for (volatile long step = 0; step < 10000000; step++) {}
    return tw_send(0, part, 1);
}
