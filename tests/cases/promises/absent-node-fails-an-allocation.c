/* absent-node-fails-an-allocation SECONDS MIB: each rank allocates so much after so long, and keeps it until all have.
 *
 * It maps the memory itself, since malloc would ask again in other ways, and so fail only later. */
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#include "tidewater.h"

int main(int argc, char **argv) {
    dprintf(1, "started\n");
    sleep(atoi(argv[1]));
    size_t bytes = (size_t)atoi(argv[2]) << 20;
    if (mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return perror("mmap"), 1;
    char token = 0;
    for (tw_thread to = 0; to < tw_size(); to++) tw_send(to, &token, 1);
    for (tw_thread from = 0; from < tw_size(); from++) tw_recv_from(from, &token, 1, NULL);
    printf("done\n");
}
