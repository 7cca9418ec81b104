/* Holds one kind of state across the barrier, partly in a checkpoint and partly in the log after it, and then shows it. */
#include "barrier.h"
#include <fcntl.h>
#include <pthread.h>
#include <tidewater.h>
#include <time.h>

static uint64_t mix(uint64_t sum, uint64_t value) { return (sum ^ value) * 0x100000001b3 + 1; }

/* A full checkpoint, five smaller ones on top of it, and a long log. */
static void layers(void) {
    enum { WORDS = 1 << 20 };
    uint64_t *words = calloc(WORDS, 8), sum = 0, times = 0;
    for (int layer = 0; layer < 7; layer++) {
        if (layer) tw_checkpoint();
        for (int at = layer * 999; at < WORDS >> layer; at++) words[at] = mix(words[at], at + layer);
    }
    for (int turn = 0; turn < 50000; turn++) {
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
        times = mix(times, now.tv_nsec);
    }
    printf("~times %lx\n", times);
    barrier();
    for (int at = 0; at < WORDS; at++) sum = mix(sum, words[at]);
    printf("memory %lx\n", sum);
}

/* Some messages are read, in an order that is logged. Others wait in checkpoints, and the rest must be sent again. */
static void mail(void) {
    uint64_t message[100] = {0}, sums[3] = {0}, order = 0;
    tw_envelope envelope;
    for (int number = 0; number < 400; number++) {
        if (number == 200) tw_checkpoint();
        message[99] = mix(tw_rank(), number);
        for (int step = 1; step < 3; step++) tw_send((tw_rank() + step) % 3, message, sizeof message);
    }
    for (int number = 0; number < 800; number++) {
        if (number == 100) printf("~order %lx\n", order), barrier();
        if (tw_recv(message, sizeof message, &envelope)) exit(1);
        sums[envelope.from] = mix(sums[envelope.from], message[99]), order = mix(order, envelope.from);
    }
    printf("rank %lu got %lx %lx %lx\n", tw_rank(), sums[0], sums[1], sums[2]);
}

static pthread_barrier_t meeting;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static uint64_t turns;

static void *take_turns(void *who) {
    for (int phase = 0; phase < 3; phase++) {
        for (int step = 0; step < 20000; step++) {
            pthread_mutex_lock(&mutex);
            turns = mix(turns, (uint64_t)who);
            if (step % 7000 == 0) sched_yield();
            pthread_mutex_unlock(&mutex);
            step % 1000 < 900 ? getppid() : access("absent", F_OK);
        }
        pthread_barrier_wait(&meeting);
        pthread_barrier_wait(&meeting);
    }
    return 0;
}

/* Shows the order in which OS threads took their turns. */
static void fibres(void) {
    pthread_t threads[3];
    pthread_barrier_init(&meeting, 0, 4);
    for (long who = 0; who < 3; who++) pthread_create(&threads[who], 0, take_turns, (void *)who);
    for (int phase = 0; phase < 3; phase++) {
        pthread_barrier_wait(&meeting);
        printf("turns %d %lx\n", phase, turns);
        if (phase == 0) tw_checkpoint();
        if (phase == 1) barrier();
        pthread_barrier_wait(&meeting);
    }
    for (int who = 0; who < 3; who++) pthread_join(threads[who], 0);
}

/* Copies its inputs to a result, and to a file that has no name any more. It stops halfway through one of them. */
static void files(void) {
    int result = open("result", O_CREAT | O_WRONLY | O_APPEND, 0666), nameless = open("nameless", O_CREAT | O_RDWR, 0666);
    char name[32], byte;
    uint64_t sum = 0;
    unlink("nameless");
    for (int number = 0; number < 1000; number++) {
        sprintf(name, "many/%d", number);
        int input = open(name, O_RDONLY);
        if (input < 0) exit(1);
        for (int at = 0; read(input, &byte, 1) == 1; at++) {
            if (number == 300 && at == 2) tw_checkpoint();
            if (number == 600 && at == 2) barrier();
            if (write(result, &byte, 1) + write(nameless, &byte, 1) != 2) exit(1);
        }
        close(input);
    }
    for (off_t at = 0; pread(nameless, &byte, 1, at) == 1; at++) sum = mix(sum, byte);
    printf("copied %lx\n", sum);
}

int main(int argc, char **argv) {
    if (!strcmp(argv[argc - 1], "layers")) layers();
    if (!strcmp(argv[argc - 1], "mail")) mail();
    if (!strcmp(argv[argc - 1], "fibres")) fibres();
    if (!strcmp(argv[argc - 1], "files")) files();
}
