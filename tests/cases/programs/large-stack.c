/* Uses as many MiB of stack as its second argument says, and prints their sum. The first argument says how. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <tidewater.h>

static long mib;

static void *use(void *unused) {
    volatile char work[mib << 20];
    long sum = 0;
    for (long at = 0; at < mib; at++) work[at << 20] = 1;
    tw_checkpoint();
    for (long at = 0; at < mib; at++) sum += work[at << 20];
    printf("%ld\n", sum);
    return NULL;
}

int main(int argc, char **argv) {
    mib = atol(argv[2]);
    if (!strcmp(argv[1], "plain")) use(NULL);
    if (!strcmp(argv[1], "raised")) {
        struct rlimit limit;
        getrlimit(RLIMIT_STACK, &limit);
        limit.rlim_cur = (mib + 1) << 20;
        if (setrlimit(RLIMIT_STACK, &limit) || getrlimit(RLIMIT_STACK, &limit) || limit.rlim_cur != (mib + 1) << 20) return 3;
        use(NULL);
    }
    if (!strcmp(argv[1], "pthread")) {
        pthread_attr_t attributes;
        pthread_t thread;
        pthread_attr_init(&attributes);
        if (pthread_attr_setstacksize(&attributes, (mib + 1) << 20) || pthread_create(&thread, &attributes, use, NULL)) return 3;
        pthread_join(thread, NULL);
    }
    if (!strcmp(argv[1], "openmp")) {
#pragma omp parallel num_threads(2)
        use(NULL);
    }
}
