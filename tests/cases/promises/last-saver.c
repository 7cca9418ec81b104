/* The other ranks end at once. Rank 0 takes a checkpoint whenever it has been moved. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

int main(void) {
    while (tw_rank() == 0) {
        int64_t here = machine();
        tw_checkpoint();
        puts("saved");
        fflush(stdout);
        while (machine() == here) usleep(20000);
    }
}
