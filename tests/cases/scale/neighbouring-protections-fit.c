/* Each of two ranks gives PAGES neighbouring pages two protections by turns, which takes as many mappings. They meet after five seconds. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

int main(int argc, char **argv) {
    tw_main();
    setvbuf(stdout, NULL, _IOLBF, 0);
    long count = atol(argv[1]);
    char byte = 0, *pages = mmap(NULL, count * 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) return 3;
    for (long at = 0; at < count; at += 2)
        if (mprotect(pages + at * 4096, 4096, PROT_NONE)) return 4;
    tw_checkpoint();
    puts("ready");
    sleep(5);
    if (tw_send(1 - tw_rank(), &byte, 1) || tw_recv_from(1 - tw_rank(), &byte, 1, NULL)) return 5;
    puts("done");
}
