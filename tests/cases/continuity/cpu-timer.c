/* Computes, and prints its CPU time in milliseconds now and then. */
#include <stdio.h>
#include <time.h>

int main(void) {
    for (;;) {
        printf("%ld\n", clock() / (CLOCKS_PER_SEC / 1000));
        fflush(stdout);
        for (volatile long round = 0; round < 100000000; round++) {}
    }
}
