/* Each rank but 0 sends its number in its turn, and ends. Rank 0 adds up what each sends until it has ended. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    long sum = 0, part = tw_rank();
    if (part) return usleep(part * 100000) || tw_send(0, &part, sizeof part);
    for (uint64_t rank = 1; rank < tw_size(); rank++) {
        int error;
        while (!(error = tw_recv_from(rank, &part, sizeof part, NULL))) sum += part;
        if (error != TW_SENDER_ENDED) return 1;
        tw_checkpoint();
    }
    printf("%ld\n", sum);
}
