/* In each of two ranks a pthread counts, and another tells the other rank how far it has got. Those numbers
   depend on the moments at which the first was preempted. Each rank prints all that it has sent and received. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidewater.h>
#include <unistd.h>

static _Atomic long count, phase;

static void *keep_counting(void *unused) {
    while (phase >= 0) count++;
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t counter;
    pthread_create(&counter, NULL, keep_counting, NULL);
    for (long round = 0; round < atol(argv[1]); round++) {
        usleep(1000);
        long mine = count, theirs;
        tw_envelope envelope;
        phase++;
        tw_send(1 - tw_rank(), &mine, sizeof mine);
        tw_recv_from(1 - tw_rank(), &theirs, sizeof theirs, &envelope);
        dprintf(1, "%ld %ld %ld\n", round, tw_rank() ? theirs : mine, tw_rank() ? mine : theirs);
    }
    phase = -1;
    return pthread_join(counter, NULL);
}
