/* Starts a detached pthread for each of 5,000 short tasks. Then 600 pthreads do so for 50 each, while one more does so until they are done.
   Last it starts 2,000 that never end. */
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdio.h>

static sem_t done, shifts;
static volatile int is_over;
static _Atomic int shared_tasks, refusals;

static void *task(void *_) { sem_post(&done); return NULL; }
static void *endless(void *_) { for (;;) sched_yield(); }

static int start(void *(*function)(void *), int most) {
    pthread_attr_t attributes;
    pthread_t thread;
    pthread_attr_init(&attributes);
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    pthread_attr_setstacksize(&attributes, 1 << 16);
    int started = 0;
    while (started < most && !pthread_create(&thread, &attributes, function, NULL)) started++;
    return started;
}

static void *idle(void *_) { return NULL; }

static void *busy_starter(void *_) {
    while (!is_over)
        if (!start(idle, 1)) refusals++;
    sem_post(&shifts);
    return NULL;
}

static void *starter(void *_) {
    int started = start(idle, 50);
    shared_tasks += started;
    sem_post(&shifts);
    return NULL;
}

int main(void) {
    sem_init(&done, 0, 0), sem_init(&shifts, 0, 0);
    int tasks = start(task, 5000);
    for (int i = 0; i < tasks; i++) sem_wait(&done);
    int starters = start(busy_starter, 1) ? start(starter, 600) : 0;
    for (int i = 0; i < starters; i++) sem_wait(&shifts);
    is_over = 1;
    sem_wait(&shifts);
    printf("%d %d %d %d\n", tasks, shared_tasks, refusals, start(endless, 2000));
}
