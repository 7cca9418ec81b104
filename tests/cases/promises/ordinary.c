/* Ordinary programs that use only libc and OpenMP. The first argument chooses one. */
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

static void *ticks(void *unused) {
    for (;;) sleep(1);
}

static pthread_mutex_t mutex;
static int total;

static void *adds(void *unused) {
    for (int round = 0; round < 10; round++) {
        if (pthread_mutex_lock(&mutex)) _exit(3);
        int before = total;
        usleep(1000);
        total = before + 1;
        pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

static void add_under_an_inheriting_mutex(void) {
    pthread_mutexattr_t attributes;
    pthread_t other;
    pthread_mutexattr_init(&attributes);
    if (pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT) || pthread_mutex_init(&mutex, &attributes)) _exit(2);
    pthread_create(&other, NULL, adds, NULL);
    adds(NULL);
    pthread_join(other, NULL);
    printf("%d\n", total);
}

static sigset_t requests_to_stop;
static volatile int must_stop;

static void *awaits_a_request_to_stop(void *unused) {
    int signal;
    sigwait(&requests_to_stop, &signal);
    must_stop = 1;
    return NULL;
}

static void work_unless_stopped(void) {
    pthread_t listener;
    sigemptyset(&requests_to_stop);
    sigaddset(&requests_to_stop, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &requests_to_stop, NULL);
    pthread_create(&listener, NULL, awaits_a_request_to_stop, NULL);
    int steps = 0;
    for (; steps < 100 && !must_stop; steps++) usleep(1000);
    printf("%d\n", steps);
}

static void *makes_a_file(void *unused) {
    usleep(10000);
    close(creat("/tmp/ready", 0644));
    return NULL;
}

static long recurse(long depth) {
    volatile char frame[200] = {1};
    return depth ? recurse(depth - 1) + frame[0] : 0;
}

static void wavefront(void) {
    static long sums[2000];
#pragma omp parallel for ordered(1) schedule(static, 1) num_threads(4)
    for (int at = 1; at < 2000; at++) {
#pragma omp ordered depend(sink : at - 1)
        sums[at] = sums[at - 1] + at;
#pragma omp ordered depend(source)
    }
    printf("%ld\n", sums[1999]);
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "wavefront")) wavefront();
    if (!strcmp(argv[1], "sigwait")) work_unless_stopped();
    if (!strcmp(argv[1], "poll")) {
        pthread_t maker;
        pthread_create(&maker, NULL, makes_a_file, NULL);
        while (access("/tmp/ready", F_OK)) continue;
        puts("ready");
    }
    if (!strcmp(argv[1], "inherit")) add_under_an_inheriting_mutex();
    if (!strcmp(argv[1], "cancel")) {
        pthread_t ticker;
        void *result;
        pthread_create(&ticker, NULL, ticks, NULL);
        usleep(100000);
        pthread_cancel(ticker);
        pthread_join(ticker, &result);
        puts(result == PTHREAD_CANCELED ? "cancelled" : "returned");
    }
    if (!strcmp(argv[1], "recurse")) {
        if (setrlimit(RLIMIT_STACK, &(struct rlimit){256 << 20, 256 << 20})) return puts("refused") < 0;
        printf("%ld\n", recurse(200000));
    }
    if (!strcmp(argv[1], "paths")) {
        close(creat("file", 0644));
        printf("%d %d %d %d\n", access("missing/../file", F_OK), access("file/", F_OK), access("file/.", F_OK), creat("folder/", 0644) < 0 ? -1 : 0);
        mkdir("folder", 0755);
        printf("%d %d\n", rename("file", "other/"), rmdir("folder/."));
    }
    if (!strcmp(argv[1], "limits")) {
        struct rlimit usual = {8 << 20, RLIM_INFINITY}, none = {RLIM_INFINITY, RLIM_INFINITY};
        printf("%d %d\n", setrlimit(RLIMIT_STACK, &usual), setrlimit(RLIMIT_CORE, &none));
    }
    if (!strcmp(argv[1], "count")) {
        long files = 0;
        DIR *folder = opendir("reads");
        for (struct dirent *entry; (entry = readdir(folder));) files += entry->d_name[0] != '.';
        printf("%ld\n", files);
    }
}
