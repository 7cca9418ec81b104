/* Under a watchdog, waits until the wall clock has been set forward. Then it waits in each way for a time on that clock. */
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static struct timespec in(int seconds, clockid_t clock) {
    struct timespec at;
    clock_gettime(clock, &at);
    at.tv_sec += seconds;
    return at;
}

int main(void) {
    alarm(600);
    long wall = time(0), steady = in(0, CLOCK_MONOTONIC).tv_sec, count;
    puts("asleep");
    fflush(stdout);
    while (time(0) < wall + 3000) sleep(1);
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&mutex);
    int file = timerfd_create(CLOCK_REALTIME, 0);
    for (int way = 0; way < 3; way++) {
        struct itimerspec due = {.it_value = in(1, CLOCK_REALTIME)};
        if (way == 0) clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &due.it_value, 0);
        if (way == 1) pthread_mutex_timedlock(&mutex, &due.it_value);
        if (way == 2 && (timerfd_settime(file, TFD_TIMER_ABSTIME, &due, 0) || read(file, &count, 8) != 8)) return 1;
        if (time(0) < due.it_value.tv_sec) return 2;
    }
    return in(0, CLOCK_MONOTONIC).tv_sec < steady + 600 ? 0 : 3;
}
