/* Rank 0 sends rank 1 a number every 10 ms, and rank 1 prints their sum. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    long sum = 0, got = 0;
    for (long tick = 1; tick <= 1500; tick++, sum += got)
        if (tw_rank() ? tw_recv_from(0, &got, sizeof got, NULL) : usleep(10000) || tw_send(1, &tick, sizeof tick)) return 1;
    if (tw_rank()) printf("%ld\n", sum);
}
