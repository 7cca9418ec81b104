/* The first pthread sends its own rank some messages, each after a pause. A second receives them, and then asks for one too many. */
#include <pthread.h>
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

enum { COUNT = 10 };

static void *read_all(void *unused) {
    for (int nth = 0, got; nth <= COUNT; nth++) {
        int error = tw_recv_from(tw_me(), &got, sizeof got, NULL);
        if (nth < COUNT ? error || got != nth : error != TW_SENDER_ENDED) fprintf(stderr, "message %d: %s\n", nth, tw_strerror(error)), exit(2);
    }
    return NULL;
}

int main(void) {
    pthread_t reader;
    if (pthread_create(&reader, NULL, read_all, NULL)) return 4;
    for (int nth = 0; nth < COUNT; nth++)
        if (usleep(10000), tw_send(tw_me(), &nth, sizeof nth)) return 5;
    pthread_join(reader, NULL);
    puts("done");
    return 0;
}
