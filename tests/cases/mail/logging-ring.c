/* The ranks pass a word round a ring, and between two turns each is given many answers that must be logged. */
#include <stdio.h>
#include <tidewater.h>

int main(void) {
    char word = 0;
    uint64_t rank = tw_rank(), size = tw_size();
    for (int step = 0; step < 400; step++) {
        for (long nth = 0; nth < 10000; nth++) tw_call_(10, 0, 0, 0, 0); /* Which machine is this? */
        tw_send((rank + 1) % size, &word, 1);
        tw_recv_from((rank + size - 1) % size, &word, 1, NULL);
        if (step % 50 == 0) printf("step %d\n", step), fflush(stdout);
    }
    return 0;
}
