/* Threads that are still there when their job ends. The first argument chooses a program. */
#include "tidewater.h"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static char byte;

/* Answers its parent until it is told to finish, and then prints before it answers. */
static int64_t serves(void *argument, size_t len) {
    tw_checkpoint();
    while (!tw_recv_from(tw_parent(), &byte, 1, NULL)) {
        for (int line = 0; byte && line < 100; line++) printf("line %d\n", line);
        tw_send(tw_parent(), &byte, 1);
    }
    sleep(10000);
    return 0;
}

static void ask(tw_thread child, char finish) {
    if (tw_send(child, &finish, 1) || tw_recv_from(child, &byte, 1, NULL)) exit(1);
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    tw_main();
    if (!strcmp(argv[1], "large")) { /* Takes this many MiB, saves a file, and sleeps. */
        if (mmap(NULL, atol(argv[2]) << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return 1;
        FILE *file = fopen("notes", "w");
        fputs("a day's work\n", file), fclose(file);
        tw_checkpoint();
        puts("saved");
        sleep(10000);
    }
    /* The parent prints when it will exit, which is after this many seconds. */
    tw_thread child;
    if (tw_spawn(serves, NULL, 0, &child)) return 1;
    ask(child, 0);
    long end = time(NULL) + atol(argv[2]);
    printf("%ld\n", end);
    if (!strcmp(argv[1], "idle")) {
        while (time(NULL) < end) usleep(100000);
        return 0;
    }
    /* The clock is not read in the last second, so that no message has to wait for a log. */
    while (time(NULL) < end - 1) ask(child, 0), usleep(50000);
    ask(child, 0);
    sleep(1);
    ask(child, 1);
    return 0;
}
