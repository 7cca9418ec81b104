/* A child writes a file and stays. With an argument it also takes a checkpoint and tells its parent. The parent exits 8 s later. */
#include "tidewater.h"
#include <stdio.h>
#include <unistd.h>

static int64_t writes_and_stays(void *tells, size_t len) {
    FILE *file = fopen("result", "w");
    fputs("done\n", file), fclose(file);
    if (*(int *)tells) tw_checkpoint(), tw_send(tw_parent(), "done", 4);
    char never;
    return tw_recv(&never, 1, NULL);
}

int main(int argc, char **argv) {
    tw_main();
    tw_thread child;
    char word[4];
    int tells = argc > 1;
    if (tw_spawn(writes_and_stays, &tells, sizeof tells, &child) || (tells && tw_recv_from(child, word, sizeof word, NULL))) return 1;
    dprintf(1, "spawned\n");
    sleep(8);
    return 0;
}
