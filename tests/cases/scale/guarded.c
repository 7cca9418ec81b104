/* Each rank protects GUARDS pages that lie apart, which takes twice as many mappings, and then protects and frees one more for SECONDS.
 * A third argument has it sleep for so long first. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

int main(int argc, char **argv) {
    tw_main();
    setvbuf(stdout, NULL, _IOLBF, 0);
    long guards = atol(argv[1]), seconds = atol(argv[2]);
    if (argc > 3) sleep(atoi(argv[3]));
    char *pages = mmap(NULL, (2 * guards + 3) * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) return 3;
    for (long at = 0; at < guards; at++)
        if (mprotect(pages + 2 * at * 4096, 4096, PROT_NONE)) return 4;
    tw_checkpoint();
    puts("ready");
    for (long tick = 0; tick < 200 * seconds; tick++) {
        /* This needs two mappings more, for a moment. */
        char *page = pages + (2 * guards + 1) * 4096;
        if (mprotect(page, 4096, PROT_NONE) || mprotect(page, 4096, PROT_READ | PROT_WRITE)) return 5;
        usleep(5000);
    }
    puts("done");
}
