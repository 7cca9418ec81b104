/* Rank 0 computes for seconds, as its replay must too. Then it prints a line, and tells rank 1. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    if (tw_rank() == 0) {
        dprintf(1, "ready\n");
        for (unsigned long i = 0, x = 1; i < 8000000000; i++) {
            x = x * x + 3;
            __asm__ volatile("" : "+r"(x));
        }
        dprintf(1, "the input is bad\n");
        tw_send(1, "", 0);
    } else {
        tw_recv(NULL, 0, NULL);
        tw_progress(1);
    }
    pause();
}
