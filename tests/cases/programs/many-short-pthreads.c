/* Starts a detached pthread for each of 5,000 short tasks, and then 2,000 that never end. */
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdio.h>

static sem_t done;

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

int main(void) {
    sem_init(&done, 0, 0);
    int tasks = start(task, 5000);
    for (int i = 0; i < tasks; i++) sem_wait(&done);
    printf("%d %d\n", tasks, start(endless, 2000));
}
