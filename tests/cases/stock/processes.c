// Checks processes, pipes, signals, timers and shared memory against what Linux does, for as many rounds as it is told.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(holds) ((holds) ? (void)0 : (fprintf(stderr, "line %d: %s, errno %d\n", __LINE__, #holds, errno), _exit(1)))

static volatile sig_atomic_t caught;
static sigjmp_buf back;
static sem_t ticked;

static void count(int signal) { caught += signal > 0, fesetround(FE_DOWNWARD); }
static void leave(int signal) { siglongjmp(back, signal); }
static void tick(union sigval value) { sem_post(value.sival_ptr); }
static void unprotect(int signal, siginfo_t *info, void *context) {
    CHECK(signal == SIGSEGV && context && !mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE));
}
static void handle(int signal, void (*handler)(int), int flags) {
    CHECK(!sigaction(signal, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL));
}
static void ring(long first_us, long period_us) {
    CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){{0, period_us}, {0, first_us}}, NULL));
}
static int status_of(pid_t child, int options) {
    int status;
    CHECK(waitpid(child, &status, options) == child);
    return status;
}
static void *map(size_t bytes, int protection, int flags) {
    void *start = mmap(NULL, bytes, protection, flags | MAP_ANONYMOUS, -1, 0);
    CHECK(start != MAP_FAILED);
    return start;
}
static int descend(int depth) {
    volatile char frame[4096] = {1};
    return depth ? descend(depth - 1) + frame[0] : 0;
}

// Three processes pass a token round. Each keeps its own values at the same addresses, and maps and unmaps as it goes.
static void memory_is_private(void) {
    enum { WORDS = 1 << 17, TURNS = 8 };
    int pipes[3][2], me = 0;
    uint64_t *words = calloc(WORDS, 8);
    char *hidden = map(4096, PROT_READ | PROT_WRITE, MAP_PRIVATE), *own = NULL, token = 0;
    *hidden = 9;
    CHECK(!mprotect(hidden, 4096, PROT_NONE) && !pipe(pipes[0]) && !pipe(pipes[1]) && !pipe(pipes[2]));
    CHECK(write(pipes[0][1], &token, 1) == 1);
    pid_t child = 0;
    while (me < 2 && !(child = fork())) me++;
    if (me == 1) munmap(hidden, 4096);
    for (uint64_t turn = 0; turn < TURNS; turn++) {
        CHECK(read(pipes[me][0], &token, 1) == 1 && (!own || own[99999] == me));
        for (int at = 0; at < WORDS; at += 512) CHECK(words[at] == (at / 512 % 3 == me ? turn : 0));
        for (int at = 512 * me; at < WORDS; at += 3 * 512) words[at]++;
        free(own);
        own = memset(malloc(100000 << turn % 4), me, 100000);
        CHECK(descend(100 * me) == 100 * me && write(pipes[(me + 1) % 3][1], &token, 1) == 1);
    }
    CHECK(me == 1 || (!mprotect(hidden, 4096, PROT_READ) && *hidden == 9 && !munmap(hidden, 4096)));
    CHECK(me == 2 || status_of(child, 0) == 0);
    if (me) _exit(0);
    free(own), free(words), closefrom(3);
}

static void memory_is_shared(void) {
    struct { sem_t go, done; int value; } *shared = map(4096, PROT_READ | PROT_WRITE, MAP_SHARED);
    int file = memfd_create("shared", 0);
    CHECK(!sem_init(&shared->go, 1, 0) && !sem_init(&shared->done, 1, 0) && write(file, "abc", 3) == 3);
    char *text = mmap(NULL, 3, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), copy[4] = "";
    struct flock lock = {.l_type = F_WRLCK, .l_len = 2};
    CHECK(!fcntl(file, F_SETLK, &lock));
    pid_t child = fork();
    if (!child) {
        CHECK(fcntl(file, F_SETLK, &lock) < 0 && errno == EAGAIN && !sem_wait(&shared->go));
        shared->value *= 2, text[0] = 'x';
        CHECK(!sem_post(&shared->done) && !fcntl(file, F_SETLKW, &lock) && pwrite(file, "z", 1, 2) == 1);
        _exit(0);
    }
    shared->value = 21;
    CHECK(!sem_post(&shared->go) && !sem_wait(&shared->done) && shared->value == 42);
    CHECK(pread(file, copy, 3, 0) == 3 && !strcmp(copy, "xbc") && !close(file));
    CHECK(status_of(child, 0) == 0 && !strcmp(text, "xbz") && !munmap(text, 3) && !munmap(shared, 4096));
}

static void mapped_files_grow(void) {
    int file = memfd_create("growing", 0);
    char *small = ftruncate(file, 10) ? NULL : mmap(NULL, 10, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    small[100] = 1;
    CHECK(!ftruncate(file, 5) && !ftruncate(file, 1 << 20) && pwrite(file, "y", 1, 9000) == 1);
    char *large = mmap(NULL, 1 << 20, PROT_READ, MAP_SHARED, file, 0);
    CHECK(pwrite(file, "x", 1, 0) == 1 && *small == 'x' && *large == 'x' && !large[100] && large[9000] == 'y');
    CHECK(!munmap(small, 10) && !close(file) && *large == 'x' && !munmap(large, 1 << 20));
}

static void *hold(void *mutex) {
    return pthread_mutex_lock(mutex), sem_post(&ticked), pause(), NULL;
}
static void mutexes_outlive_their_process(void) {
    pthread_mutex_t *mutex = map(4096, PROT_READ | PROT_WRITE, MAP_SHARED);
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind), pthread_mutexattr_setpshared(&kind, 1), pthread_mutexattr_setrobust(&kind, 1);
    pthread_mutex_init(mutex, &kind);
    pid_t child = fork();
    if (!child) _exit(pthread_create(&(pthread_t){0}, NULL, hold, mutex) || sem_wait(&ticked));
    CHECK(status_of(child, 0) == 0 && pthread_mutex_trylock(mutex) == EOWNERDEAD && !pthread_mutex_unlock(mutex) && !munmap(mutex, 4096));
}

static void children_end_in_every_way(char *program) {
    pid_t child = fork();
    while (!child) pause();
    CHECK(!kill(child, SIGSTOP) && WSTOPSIG(status_of(child, WUNTRACED)) == SIGSTOP);
    CHECK(!kill(child, SIGCONT) && WIFCONTINUED(status_of(child, WCONTINUED)));
    CHECK(!waitpid(child, NULL, WNOHANG) && !kill(child, SIGTERM) && status_of(child, 0) == SIGTERM);
    if (!(child = fork())) signal(SIGSEGV, SIG_DFL), *(volatile char *)map(4096, PROT_NONE, MAP_PRIVATE) = 1;
    CHECK(WTERMSIG(status_of(child, 0)) == SIGSEGV);
    CHECK(!posix_spawn(&child, "/proc/self/exe", NULL, NULL, (char *[]){program, NULL}, environ));
    CHECK(WEXITSTATUS(status_of(child, 0)) == 100);
    CHECK(posix_spawn(&child, "/tmp/no/such", NULL, NULL, (char *[]){program, NULL}, environ) == ENOENT);
    CHECK(wait(NULL) < 0 && errno == ECHILD);
}

static void handlers_run(void) {
    int ends[2];
    char byte, *page = map(4096, PROT_NONE, MAP_PRIVATE);
    caught = 0;
    handle(SIGUSR1, count, SA_ONSTACK), handle(SIGPIPE, count, 0), handle(SIGALRM, count, 0);
    CHECK(!raise(SIGUSR1) && caught == 1 && fegetround() == FE_TONEAREST);
    CHECK(!sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = unprotect, .sa_flags = SA_SIGINFO}, NULL));
    double kept = 1.5;
    __asm__ volatile("movb $7, %1" : "+x"(kept), "=m"(*page));
    CHECK(kept == 1.5 && *page == 7 && !munmap(page, 4096) && !pipe(ends));

    ring(2000, 2000);
    struct timespec left;
    CHECK(read(ends[0], &byte, 1) < 0 && errno == EINTR);
    CHECK(nanosleep(&(struct timespec){.tv_sec = 9000}, &left) < 0 && errno == EINTR && left.tv_sec > 8000);
    handle(SIGALRM, count, SA_RESTART);
    pid_t child = fork();
    if (!child) usleep(10000), _exit(write(ends[1], "a", 1) != 1);
    CHECK(read(ends[0], &byte, 1) == 1 && status_of(child, 0) == 0);
    ring(0, 0), caught = 0;
    CHECK(!close(ends[0]) && write(ends[1], "a", 1) < 0 && errno == EPIPE && caught == 1 && !close(ends[1]));
}

static void events_arrive(void) {
    sigset_t set;
    CHECK(!sigemptyset(&set) && !sigaddset(&set, SIGUSR2) && !sigprocmask(SIG_BLOCK, &set, NULL));
    int watcher = epoll_create1(0), sources[] = {eventfd(0, 0), timerfd_create(CLOCK_MONOTONIC, 0), signalfd(-1, &set, 0)};
    for (int nth = 0; nth < 3; nth++)
        CHECK(!epoll_ctl(watcher, EPOLL_CTL_ADD, sources[nth], &(struct epoll_event){EPOLLIN | EPOLLET, {.u32 = 1 << nth}}));
    CHECK(!poll(&(struct pollfd){watcher, POLLIN, 0}, 1, 1));
    CHECK(!timerfd_settime(sources[1], 0, &(struct itimerspec){.it_value.tv_nsec = 3000000}, NULL));
    pid_t child = fork();
    if (!child) usleep(1000), _exit(eventfd_write(sources[0], 5) || sigqueue(getppid(), SIGUSR2, (union sigval){6}));
    struct epoll_event event;
    for (uint32_t seen = 0; seen != 7; seen |= event.data.u32) CHECK(epoll_wait(watcher, &event, 1, -1) == 1 && !(seen & event.data.u32));
    struct signalfd_siginfo info;
    uint64_t counts[2];
    CHECK(read(sources[0], &counts[0], 8) == 8 && read(sources[1], &counts[1], 8) == 8 && counts[0] == 5 && counts[1] == 1);
    CHECK(read(sources[2], &info, sizeof info) > 0 && info.ssi_int == 6 && (pid_t)info.ssi_pid == child && status_of(child, 0) == 0);
    closefrom(3);

    timer_t timer;
    struct sigevent notice = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = tick, .sigev_value.sival_ptr = &ticked};
    CHECK(!timer_create(CLOCK_MONOTONIC, &notice, &timer));
    CHECK(!timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, NULL) && !sem_wait(&ticked) && !timer_delete(timer));
}

// Bytes go from a file through another and a pipe to a child, which sends their count back through a socket.
static void bytes_are_spliced(void) {
    int first = memfd_create("a", 0), second = memfd_create("b", 0), ends[2], sockets[2];
    for (int nth = 0; nth < 100; nth++) CHECK(dprintf(first, "%2000d", nth) == 2000);
    CHECK(sendfile(second, first, &(off_t){2000}, 1 << 20) == 198000 && !pipe(ends) && !socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    pid_t child = fork();
    int count = 0, value;
    if (!child) {
        close(ends[1]);
        for (FILE *stream = fdopen(ends[0], "r"); fscanf(stream, "%d", &value) == 1;) CHECK(value == ++count);
        _exit(recv(sockets[1], &value, 1, 0) || send(sockets[1], &count, 4, 0) != 4);
    }
    for (off_t at = 0; at < 198000;) CHECK(splice(second, &at, ends[1], NULL, 1 << 20, 0) > 0);
    CHECK(!close(ends[1]) && !close(sockets[1]) && !shutdown(sockets[0], SHUT_WR));
    CHECK(read(sockets[0], &count, 4) == 4 && count == 99 && !read(sockets[0], &count, 4) && status_of(child, 0) == 0);
    closefrom(3);
}

static void files_have_links(void) {
    struct stat about;
    CHECK(!close(creat("a", 0600)) && !link("a", "b") && !symlink("b", "c") && !stat("c", &about) && about.st_nlink == 2);
    CHECK(renameat2(AT_FDCWD, "a", AT_FDCWD, "c", RENAME_NOREPLACE) < 0 && errno == EEXIST);
    CHECK(!renameat2(AT_FDCWD, "a", AT_FDCWD, "d", RENAME_NOREPLACE) && !unlink("b") && stat("c", &about) < 0);
    CHECK(!unlink("c") && !unlink("d"));
}

int main(int argc, char **argv) {
    if (argc < 2) return descend(1000) / 10;
    static char alternate[1 << 16];
    CHECK(!sem_init(&ticked, 0, 0) && !sigaltstack(&(stack_t){alternate, 0, sizeof alternate}, NULL));
    for (int round = 0; round < atoi(argv[1]); round++) {
        memory_is_private(), memory_is_shared(), children_end_in_every_way(argv[0]);
        mapped_files_grow(), mutexes_outlive_their_process();
        handlers_run(), events_arrive(), bytes_are_spliced(), files_have_links();
        printf("round %d\n", round), fflush(stdout);
    }
    handle(SIGALRM, leave, 0);
    if (sigsetjmp(back, 1)) return puts("an alarm ended a search that made no call") < 0;
    ring(50000, 0);
    for (volatile unsigned long tried = 0;; tried++) continue;
}
