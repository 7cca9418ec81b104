// Two OS threads or forks compute until they have had so many seconds of CPU each.
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void *compute(void *seconds) {
    for (struct timespec used = {0}; used.tv_sec < atol(seconds); clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used))
        for (volatile long step = 0; step < 100000000; step++) {}
    return 0;
}

int main(int count, char **words) {
    pthread_t other;
    if (count != 3) return 2;
    if (strcmp(words[1], "forks")) return pthread_create(&other, 0, compute, words[2]), compute(words[2]), pthread_join(other, 0);
    fork(), compute(words[2]), wait(0);
}
