/* Rank 0 takes 300 MiB and a checkpoint. It then writes 20 lines to a file, and says so. The other ranks stay small. */
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "tidewater.h"

int main(void) {
    if (tw_me() == 0) {
        if (mmap(NULL, 300 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return 1;
        FILE *file = fopen("result", "w");
        tw_checkpoint();
        for (int line = 0; line < 20; line++) fprintf(file, "%d\n", line), fflush(file);
        dprintf(1, "written\n");
    }
    for (;;) sleep(1000);
}
