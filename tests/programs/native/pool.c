/* pool ROUNDS: a pool of pthreads around a queue, with sleeps and timeouts. Each round prints its
 * sum, and after a `|` a digest of which thread took which item, which natively is up to chance. */

#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { WORKERS = 4, ITEMS = 200, ROOM = 3 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t changed = PTHREAD_COND_INITIALIZER;
static uint64_t offered, taken, order;
static _Thread_local uint64_t sum;
static atomic_int time_is_up;

static void *work(void *name) {
    for (;;) {
        pthread_mutex_lock(&lock);
        while (taken == offered && taken % (ITEMS + 1) != ITEMS) pthread_cond_wait(&changed, &lock);
        if (taken % (ITEMS + 1) == ITEMS) break;
        uint64_t *item = malloc(sizeof *item);
        *item = taken++;
        order = order * 31 + (uintptr_t)name;
        pthread_cond_broadcast(&changed);
        pthread_mutex_unlock(&lock);
        for (int step = 0; step < 20000; step++) *item = *item * 6364136223846793005 + (*item >> 33);
        sum += *item;
        free(item);
        if (sum % 3 == 0) sched_yield();
    }
    pthread_mutex_unlock(&lock);
    return (void *)sum;
}

static void *work_until_told(void *unused) {
    while (!time_is_up) time(NULL);
    return unused;
}

static void keep_time(void) {
    pthread_t busy;
    struct timespec limit, now;
    assert(pthread_create(&busy, NULL, work_until_told, NULL) == 0);
    clock_gettime(CLOCK_REALTIME, &limit);
    limit.tv_sec += (limit.tv_nsec += 20000000) / 1000000000, limit.tv_nsec %= 1000000000;
    pthread_mutex_lock(&lock);
    while (pthread_cond_timedwait(&changed, &lock, &limit) != ETIMEDOUT) {}
    pthread_mutex_unlock(&lock);
    clock_gettime(CLOCK_REALTIME, &now);
    assert(now.tv_sec > limit.tv_sec || now.tv_nsec >= limit.tv_nsec);
    usleep(1000);
    time_is_up = 1;
    pthread_join(busy, NULL);
}

int main(int argc, char **argv) {
    keep_time();
    for (int round = 0; round < atoi(argv[1]); round++, offered = ++taken) {
        pthread_t workers[WORKERS];
        for (uintptr_t at = 0; at < WORKERS; at++) assert(pthread_create(&workers[at], NULL, work, (void *)at) == 0);
        pthread_mutex_lock(&lock);
        for (int item = 0; item < ITEMS; item++, offered++, pthread_cond_broadcast(&changed))
            while (offered - taken >= ROOM) pthread_cond_wait(&changed, &lock);
        pthread_mutex_unlock(&lock);
        for (int at = 0; at < WORKERS; at++) {
            void *theirs;
            pthread_join(workers[at], &theirs);
            sum += (uintptr_t)theirs;
        }
        printf("%016lx | %016lx\n", sum, order), fflush(stdout);
    }
}
