/* Threads that have done something which their last checkpoint does not have. */
#include <stdio.h>
#include <unistd.h>
#include <tidewater.h>

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

/* Waits to be moved there and back, prints its result, and tells its parent. */
static int64_t report(void *argument, size_t len) {
    for (int moves = 0; moves < 2; moves++)
        for (int64_t here = machine(); machine() == here;) usleep(10000);
    printf("42");
    fflush(stdout);
    return tw_send(tw_parent(), "", 1);
}

int main(int argc, char **argv) {
    tw_main();
    if (!strcmp(argv[1], "child")) {
        tw_thread child;
        char done;
        return tw_spawn(report, "", 1, &child) || tw_recv(&done, 1, NULL);
    }
    FILE *file = fopen("result", "w");
    fputs("42\n", file);
    fclose(file);
    puts("the result is written");
    fflush(stdout);
    sleep(1000);
}
