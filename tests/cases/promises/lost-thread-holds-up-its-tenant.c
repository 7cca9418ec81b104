/* lost-thread-holds-up-its-tenant MIB SECONDS MORE_MIB: takes memory and a checkpoint, sleeps, takes some more, and ends. */
#include <stdio.h>
#include <unistd.h>

#include "tidewater.h"

int main(int argc, char **argv) {
    void *volatile block = malloc((size_t)atoi(argv[1]) << 20);
    if (!block) return 1;
    tw_checkpoint();
    dprintf(1, "saved\n");
    sleep(atoi(argv[2]));
    block = malloc((size_t)atoi(argv[3]) << 20);
    dprintf(1, block ? "granted\n" : "refused\n");
}
