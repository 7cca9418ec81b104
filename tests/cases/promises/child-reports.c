/* A child waits to be moved twice, prints 2,000 lines and tells its parent, which exits without joining it. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

static int64_t report(void *argument, size_t len) {
    for (int moves = 0; moves < 2; moves++)
        for (int64_t here = machine(); machine() == here;) usleep(10000);
    for (int line = 0; line < 2000; line++) printf("%099d\n", line);
    fflush(stdout);
    return tw_send(tw_parent(), "", 1);
}

int main(void) {
    tw_main();
    tw_thread child;
    char done;
    return tw_spawn(report, "", 1, &child) || tw_recv(&done, 1, NULL);
}
