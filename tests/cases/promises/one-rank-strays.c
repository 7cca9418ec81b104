/* Rank 0 computes for a while, writes a file, and says so. Rank 1 prints what no replay can repeat. */
#include <immintrin.h>
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    unsigned long long number = 0;
    if (tw_rank() == 0) {
        for (volatile long step = 0; step < 1000000000; step++) continue;
        FILE *file = fopen("result", "w");
        fputs("42\n", file), fclose(file), puts("written");
    } else {
        while (!_rdrand64_step(&number)) continue;
        printf("drew %020llu\n", number);
    }
    for (fflush(stdout);;) sleep(1);
}
