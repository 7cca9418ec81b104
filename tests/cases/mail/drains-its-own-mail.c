/* Sends its own rank ten tasks. Then argv[1] pthreads take tasks until they are told that the sender has ended. */
#include <pthread.h>
#include <stdio.h>
#include <tidewater.h>

static int taken;

static void *drain(void *unused) {
    for (int task; tw_recv_from(tw_me(), &task, sizeof task, NULL) == TW_OK;) __sync_fetch_and_add(&taken, 1);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t readers[8];
    for (int task = 0; task < 10; task++)
        if (tw_send(tw_me(), &task, sizeof task)) return 2;
    for (int nth = 0; nth < atoi(argv[1]); nth++)
        if (pthread_create(readers + nth, NULL, drain, NULL)) return 3;
    for (int nth = 0; nth < atoi(argv[1]); nth++) pthread_join(readers[nth], NULL);
    printf("%d tasks\n", taken);
    return 0;
}
