/* Cancellation, signals that are waited for, and mutexes with priority inheritance. Each line must be as on Linux. */
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t plain = PTHREAD_MUTEX_INITIALIZER, inheriting;
static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
static sem_t ready, may_end;
static sigset_t awaited;
static pthread_t first;
static int cleaned;

static pthread_t start(void *(*function)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, function, NULL);
    sem_wait(&ready);
    usleep(20000);
    return thread;
}

static long finish(pthread_t thread) {
    void *result;
    pthread_join(thread, &result);
    return (long)result;
}

static void clean(void *mutex) { cleaned++, pthread_mutex_unlock(mutex); }

static void *waits_for_ever(void *unused) {
    pthread_mutex_lock(&plain);
    pthread_cleanup_push(clean, &plain);
    for (sem_post(&ready);;) pthread_cond_wait(&never, &plain);
    pthread_cleanup_pop(0);
}

static void *puts_off_its_cancellation(void *unused) {
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, NULL);
    sem_post(&ready);
    cleaned += usleep(300000) == 0;
    pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, NULL);
    for (;;) pause();
}

static void *takes_two_signals(void *unused) {
    int one, other;
    sem_post(&ready);
    sigwait(&awaited, &one), sigwait(&awaited, &other);
    return (void *)(long)(one + other);
}

static void *dies_with_the_mutex(void *unused) {
    pthread_mutex_lock(&inheriting);
    sem_post(&ready);
    sem_wait(&may_end);
    usleep(50000);
    return NULL;
}

static void *cancels_the_first(void *unused) {
    sem_post(&ready);
    usleep(50000);
    pthread_cancel(first);
    printf("the first: %ld\n", finish(first));
    return NULL;
}

static void cancel(void *(*function)(void *)) {
    pthread_t thread = start(function);
    pthread_cancel(thread);
    long result = finish(thread);
    printf("cancelled: %ld %d\n", result, cleaned);
}

static void wait_for_signals(void) {
    sigset_t pending;
    sigemptyset(&awaited), sigaddset(&awaited, SIGUSR1), sigaddset(&awaited, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &awaited, NULL);
    raise(SIGUSR1), sigpending(&pending);
    printf("raised: %d %d\n", sigismember(&pending, SIGUSR1), sigismember(&pending, SIGTERM));
    printf("taken: %d\n", sigwaitinfo(&awaited, NULL));
    pthread_t thread = start(takes_two_signals);
    int none = sigtimedwait(&awaited, NULL, &(struct timespec){0, 1000000});
    printf("none: %d %d\n", none, errno);
    pthread_kill(thread, SIGUSR1), kill(getpid(), SIGTERM);
    printf("both: %ld\n", finish(thread));
}

/* Real-time signals are counted, and one that is ignored meanwhile is forgotten. */
static void keep_signals(void) {
    int taken = 0;
    sigaddset(&awaited, SIGRTMIN);
    pthread_sigmask(SIG_BLOCK, &awaited, NULL);
    raise(SIGRTMIN), raise(SIGRTMIN), raise(SIGRTMIN), raise(SIGTERM), raise(SIGTERM);
    raise(SIGUSR1), signal(SIGUSR1, SIG_IGN);
    while (sigtimedwait(&awaited, NULL, &(struct timespec){0}) > 0) taken++;
    printf("kept: %d\n", taken);
}

/* It must end the program, whose handlers never run. */
static void suspend(void) {
    sigset_t before;
    sigemptyset(&awaited), sigaddset(&awaited, SIGUSR1);
    sigprocmask(SIG_BLOCK, &awaited, &before);
    raise(SIGUSR1), sigsuspend(&before);
}

static void inherit(void) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&inheriting, &attributes);
    for (int joins_first = 0; joins_first < 2; joins_first++) {
        pthread_t thread = start(dies_with_the_mutex);
        if (!joins_first) printf("late: %d\n", pthread_mutex_timedlock(&inheriting, &(struct timespec){1, 0}));
        sem_post(&may_end);
        if (joins_first) finish(thread);
        printf("abandoned: %d\n", pthread_mutex_lock(&inheriting));
        pthread_mutex_consistent(&inheriting);
        printf("unlocked: %d\n", pthread_mutex_unlock(&inheriting));
        if (!joins_first) finish(thread);
    }
}

int main(int argc, char **argv) {
    if (argc > 1) suspend();
    sem_init(&ready, 0, 0), sem_init(&may_end, 0, 0);
    cancel(waits_for_ever), cancel(puts_off_its_cancellation);
    wait_for_signals(), keep_signals(), inherit();
    first = pthread_self();
    start(cancels_the_first);
    for (;;) pause();
}
