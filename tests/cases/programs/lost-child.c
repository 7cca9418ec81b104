/* A child works for some seconds, writes a file, tells its parent and stays. The parent exits at the time that it is given. */
#include "tidewater.h"
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static int64_t writes_and_stays(void *argument, size_t len) {
    FILE *file = fopen("result", "w");
    fputs("begun\n", file), fflush(file);
    for (volatile long step = 0; step < 500000000; step++) {}
    fputs("done\n", file), fclose(file);
    tw_send(tw_parent(), "done", 4);
    char never;
    return tw_recv(&never, 1, NULL);
}

int main(int argc, char **argv) {
    tw_main();
    tw_thread child;
    char word[4];
    if (tw_spawn(writes_and_stays, NULL, 0, &child) || tw_recv(word, sizeof word, NULL)) return 1;
    long end = time(NULL) + atol(argv[1]);
    printf("%ld\n", end), fflush(stdout);
    while (time(NULL) < end) usleep(10000);
    return 0;
}
