/* Two ranks, each with two pthreads, of which one or both receive. The argument says how. */
#include <malloc.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
#include <tidewater.h>

enum { MESSAGES = 2000, REPORTS = 300, LEAST_BYTES = 8192 };
static const uint64_t SECOND_NS = 1000000000;
static _Atomic long is_over, steps;

/* Each message starts with its own length. */
static void *share(void *unused) {
    for (int i = 0; i < MESSAGES / 2; i++) {
        tw_envelope envelope;
        void *bytes;
        if (tw_port_recv_alloc(0, 0, TW_FOREVER, &bytes, &envelope) || *(size_t *)bytes != envelope.len) exit(3);
        if (rand() % 2) getppid();
        free(bytes);
    }
    return NULL;
}

static void *await_word(void *timeout_ns) {
    char word;
    while (tw_recv_timeout((uint64_t)timeout_ns, &word, 1, NULL))
        if (timeout_ns) exit(4);
    return NULL;
}

static void *keep_time(void *unused) {
    char word;
    is_over = tw_recv_timeout(SECOND_NS / 5, &word, 1, NULL) == TW_TIMED_OUT;
    return NULL;
}

/* What it prints depends on every turn and every timeout so far. */
static void *report(void *unused) {
    char word;
    for (long i = 0, timeouts = 0; i < REPORTS; i++) {
        while (tw_recv_timeout(SECOND_NS / 500, &word, 1, NULL)) timeouts++;
        dprintf(1, "%ld %ld %ld\n", i, steps, timeouts);
    }
    is_over = 1;
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t other;
    if (!strcmp(argv[1], "share") && tw_rank() == 0) {
        static size_t message[2 * LEAST_BYTES / sizeof(size_t)];
        for (int i = 0; i < MESSAGES; i++) tw_send(1, message, message[0] = LEAST_BYTES + rand() % LEAST_BYTES);
        return 0;
    } else if (!strcmp(argv[1], "share")) {
        /* Every allocation is then a system call, as a large one always is. */
        mallopt(M_MMAP_THRESHOLD, 0), mallopt(M_TOP_PAD, 0), malloc_trim(0);
        pthread_create(&other, NULL, share, NULL);
        share(NULL);
    } else if (!strcmp(argv[1], "report") && tw_rank() == 0) {
        for (int i = 0; i < REPORTS; i++) usleep(10000), tw_send(1, "", 1);
        return 0;
    } else if (!strcmp(argv[1], "report") || !strcmp(argv[1], "timer")) {
        pthread_create(&other, NULL, strcmp(argv[1], "timer") ? report : keep_time, NULL);
        for (; !is_over; steps++) {
            for (volatile int i = 0; i < 10000; i++) continue;
            tw_progress(1);
        }
    } else {
        uint64_t timeout_ns = !strcmp(argv[1], "wait") ? TW_FOREVER : !strcmp(argv[1], "poll") ? 0 : 600 * SECOND_NS;
        pthread_create(&other, NULL, await_word, (void *)timeout_ns);
        for (int i = 0; i < 2000; i++) getppid();
        tw_send(1 - tw_rank(), "", 1);
    }
    return pthread_join(other, NULL);
}
