/* A receiver asks one sender for reports, with a short timeout, until that sender has ended. The sender has none to make.
 *
 * `ranks`: rank 0 asks rank 1, which ends after 6 s. `child`: a parent asks the child that it has just spawned.
 * `older-child`: the same, but only from a moment later. */
#include <stdio.h>
#include <unistd.h>

#include "tidewater.h"

enum { REPORTS = 20 };

static int64_t work(void *argument, size_t len) { return usleep(500000); }

int main(int argc, char **argv) {
    tw_main();
    tw_thread sender = 1;
    if (strstr(argv[1], "child") && tw_spawn(work, "", 0, &sender)) return 3;
    if (!strcmp(argv[1], "older-child")) sleep(2);
    if (tw_me() == 1) return sleep(6);
    char report[8];
    int error, timeouts = 0;
    while ((error = tw_port_recv(REPORTS, sender, 100000000, report, sizeof report, NULL)) == TW_TIMED_OUT)
        if (++timeouts == 10) dprintf(1, "asking\n");
    printf("%s\n", tw_strerror(error));
    return error != TW_SENDER_ENDED;
}
