/* Takes 400 MiB, fills 200 of them, and after a while sends itself 150. */
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#include "tidewater.h"

int main(void) {
    unsigned long *words = mmap(NULL, 400 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (words == MAP_FAILED) return perror("mmap"), 1;
    for (unsigned long i = 0; i < 200 << 17; i++) words[i] = ~i * 0x9e3779b97f4a7c15;
    dprintf(1, "filled\n");
    sleep(3);
    if (tw_send(0, words, 150 << 20) || tw_recv_from(0, words, 150 << 20, NULL)) return 2;
    printf("done\n");
}
