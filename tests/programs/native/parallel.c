// Racy work for a rank of several cores. Each mode checks itself, prints "ok" after each round, and exits with 1 at
// the first thing that Linux would not have done.
//
//   parallel MODE ROUNDS [MIB]
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

#define THREADS 4
#define PAGE 4096
#define CHECK(holds) \
    do { \
        if (!(holds)) { \
            dprintf(2, "line %d: %s does not hold (errno %d)\n", __LINE__, #holds, errno); \
            _exit(1); \
        } \
    } while (0)

static long mib = 8;
static atomic_int is_over;

static void together(void *(*work)(void *)) {
    pthread_t threads[THREADS];
    is_over = 0;
    for (long nth = 0; nth < THREADS; nth++) CHECK(!pthread_create(&threads[nth], 0, work, (void *)nth));
    for (long nth = 0; nth < THREADS; nth++) CHECK(!pthread_join(threads[nth], 0));
}

static uint64_t draw(uint64_t *state) { return (*state = *state * 6364136223846793005 + 1442695040888963407) >> 33; }

static void *map(long bytes, int access, int flags, int file) {
    void *pages = mmap(0, bytes, access, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
    CHECK(pages != MAP_FAILED);
    return pages;
}

static int new_file(const char *path, long bytes) {
    int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0600);
    CHECK(file >= 0 && !ftruncate(file, bytes));
    return file;
}

static void await_status(pid_t child, int wanted) {
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == wanted);
}

static void *count(void *counter) {
    while (!is_over) ++*(atomic_long *)counter;
    return 0;
}

// Ends only once another has run at the same time: no turns are this short.
static void see_it_count(atomic_long *counter) {
    for (long streak = 0, last = 0; streak < 1000; last = *counter) {
        for (int nth = 0; nth < 50; nth++) _mm_pause();
        streak = *counter != last ? streak + 1 : 0;
    }
}

static void overlap(void) {
    static atomic_long counter;
    pthread_t other;
    is_over = 0;
    CHECK(!pthread_create(&other, 0, count, &counter));
    see_it_count(&counter);
    is_over = 1;
    pthread_join(other, 0);
}

// Each page of a large heap has a count, which is seldom raised, and which is also kept elsewhere.
static volatile long *heap, *copies;
static long pages_each;

static void *keep_counts(void *nth) {
    static _Atomic uint64_t seeds;
    uint64_t state = ++seeds;
    for (long reads = 0; reads < 200000; reads++) {
        long page = (long)nth * pages_each + draw(&state) % pages_each;
        CHECK(heap[page * PAGE / 8] == copies[page]);
        if (draw(&state) % 200 == 0) heap[page * PAGE / 8] = ++copies[page];
    }
    return 0;
}

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

// A read that stalls shows which span is being given a huge page. The next one's turn is then near, and it gets a write.
static void *chase_promotions(void *nth) {
    static uint64_t state;
    long span_pages = 512, spans = pages_each * THREADS / span_pages, target = -1, due_us = 0;
    long first = -(long)heap / PAGE & (span_pages - 1);
    for (long span = 0, began = now_us(), last = began; last < began + 50000; span = (span + 1) % (spans - 2)) {
        (void)heap[(first + span * span_pages) * PAGE / 8];
        long now = now_us();
        if (!nth && target < 0 && now - last > 100)
            target = first + (span + 1) * span_pages + draw(&state) % span_pages, due_us = now + draw(&state) % 2000;
        if (target >= 0 && now >= due_us) heap[target * PAGE / 8] = ++copies[target], target = -1, now = now_us();
        last = now;
    }
    return 0;
}

static void counts(void *(*work)(void *)) {
    long pages = (mib << 20) / PAGE;
    if (!heap) {
        heap = map(mib << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE, -1), copies = calloc(pages, 8);
        pages_each = pages / THREADS;
        for (long page = 0; page < pages; page++) heap[page * PAGE / 8] = copies[page] = 1;
    }
    together(work);
    for (long page = 0; page < pages; page++) CHECK(heap[page * PAGE / 8] == copies[page]);
}

static void frequent_writes(void) { counts(keep_counts); }

static void rare_writes(void) { counts(chase_promotions); }

// Plain, inheriting and robust mutexes, of which the last are often abandoned.
static pthread_mutex_t locks[4];
static volatile long sums[4];

static void add_under(int nth, int abandons) {
    int error = pthread_mutex_lock(&locks[nth]);
    if (error == EOWNERDEAD) error = pthread_mutex_consistent(&locks[nth]);
    CHECK(!error);
    long sum = sums[nth];
    for (int pause = 0; pause < 20; pause++) _mm_pause();
    sums[nth] = sum + 1;
    CHECK(abandons || !pthread_mutex_unlock(&locks[nth]));
}

static void *abandon(void *nth) {
    add_under((long)nth, 1);
    return 0;
}

static void *add_up(void *unused) {
    for (long step = 0; step < 400; step++) {
        pthread_t mortal;
        if (step % 20 >= 18) CHECK(!pthread_create(&mortal, 0, abandon, (void *)(step % 4)) && !pthread_join(mortal, 0));
        else add_under(step % 4, 0);
    }
    return unused;
}

static void mutexes(void) {
    static long rounds;
    for (int nth = 0; nth < 4 && !rounds; nth++) {
        pthread_mutexattr_t kind;
        pthread_mutexattr_init(&kind);
        if (nth & 1) pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
        if (nth & 2) pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
        CHECK(!pthread_mutex_init(&locks[nth], &kind));
    }
    together(add_up);
    rounds++;
    for (int nth = 0; nth < 4; nth++) CHECK(sums[nth] == rounds * 100 * THREADS);
}

// All make the first store to each page of a private view at once. The file then changes, which only the other pages show.
#define VIEW_PAGES 48
static volatile char *view;
static atomic_long arrivals;

static void *store_first(void *nth) {
    for (long page = 0; page < VIEW_PAGES; page += 2) {
        arrivals++;
        while (arrivals < (page / 2 + 1) * THREADS) sched_yield();
        view[page * PAGE + (long)nth] = 1;
    }
    return 0;
}

static void first_stores(void) {
    int file = new_file("/tmp/view", VIEW_PAGES * PAGE);
    view = map(VIEW_PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file), arrivals = 0;
    together(store_first);
    for (long page = 0; page < VIEW_PAGES; page++) CHECK(pwrite(file, "\2\2\2\2", THREADS, page * PAGE) == THREADS);
    for (long page = 0; page < VIEW_PAGES; page++)
        for (int nth = 0; nth < THREADS; nth++) CHECK(view[page * PAGE + nth] == 1 + page % 2);
    CHECK(!munmap((void *)view, VIEW_PAGES * PAGE) && !close(file));
}

// One keeps changing a file, which a view must follow, while the others store to that view page by page.
static int viewed;

static void *store_or_change(void *nth) {
    for (long page = (long)nth - 1; nth && page < VIEW_PAGES; page += THREADS - 1) {
        for (long seen = view[page * PAGE + 8], looks = 0; looks < 3000 && seen == view[page * PAGE + 8]; looks++) _mm_pause();
        view[page * PAGE] = 1, arrivals++;
    }
    static char bytes[VIEW_PAGES * PAGE];
    for (char round = 1; !nth && arrivals < VIEW_PAGES; round++) {
        for (long page = 0; page < VIEW_PAGES; page++) bytes[page * PAGE + 8] = round;
        CHECK(pwrite(viewed, bytes, sizeof bytes, 0) == sizeof bytes);
        sched_yield();
    }
    return 0;
}

static void changing_view(void) {
    viewed = new_file("/tmp/view", VIEW_PAGES * PAGE);
    view = map(VIEW_PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, viewed), arrivals = 0;
    together(store_or_change);
    for (long page = 0; page < VIEW_PAGES; page++) CHECK(view[page * PAGE] == 1);
    CHECK(!munmap((void *)view, VIEW_PAGES * PAGE) && !close(viewed));
}

// What one stores through a shared mapping shows at once in two others of the same page, and in the file.
static volatile long *aliases[3];

static void *store_and_look(void *nth) {
    for (long count = 1, stored, slot = (long)nth; count <= 50; count++) {
        aliases[0][slot] = count;
        CHECK(aliases[1][slot] == count && aliases[2][slot] == count);
        CHECK(count % 8 || (pread(viewed, &stored, 8, 8 * slot) == 8 && stored == count));
    }
    return 0;
}

static void three_mappings(void) {
    static int rounds;
    // The second shared one is the copy, so each has its turn at that.
    int first = rounds++ % 2;
    viewed = new_file("/tmp/view", PAGE);
    for (int nth = 0; nth < 2; nth++)
        aliases[nth ^ first] = map(PAGE, nth == first ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED, viewed);
    aliases[2] = map(PAGE, PROT_READ, MAP_PRIVATE, viewed);
    together(store_and_look);
    for (int nth = 0; nth < 3; nth++) CHECK(!munmap((void *)aliases[nth], PAGE));
    CHECK(!close(viewed));
}

// A store to a read-only mapping must always fault, whatever another program does with the file meanwhile.
static sigjmp_buf recovery;

static void recover(int signal) { siglongjmp(recovery, signal); }

static pid_t execute(const char *mode) {
    pid_t child = fork();
    if (!child) CHECK(!execl("/proc/self/exe", "parallel", mode, "1", (char *)0));
    return child;
}

static void guards(void) {
    int file = new_file("/tmp/shared", 2 * PAGE);
    volatile long *forbidden = map(2 * PAGE, PROT_READ, MAP_SHARED, file);
    pid_t children[] = {execute("writer"), execute("caller")};
    signal(SIGSEGV, recover);
    for (volatile long faults = 0; faults < 200 || forbidden[0] < 200; faults++) {
        for (int pause = 0; pause < 500; pause++) _mm_pause();
        if (!sigsetjmp(recovery, 1)) CHECK(!(forbidden[1] = 1));
    }
    signal(SIGSEGV, SIG_DFL);
    for (int nth = 0; nth < 2; nth++) kill(children[nth], SIGKILL), await_status(children[nth], SIGKILL);
    CHECK(!forbidden[1] && !munmap((void *)forbidden, 2 * PAGE) && !close(file));
}

static void writer(void) {
    volatile long *allowed = map(2 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, open("/tmp/shared", O_RDWR));
    for (;;) allowed[0]++, usleep(20);
}

static void caller(void) {
    int file = open("/tmp/shared", O_RDWR);
    for (;;) getppid(), pwrite(file, "x", 1, PAGE);
}

// Two programs run at once.
static void programs(void) {
    int file = new_file("/tmp/shared", PAGE);
    atomic_long *counter = map(PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file);
    pid_t child = execute("counter");
    int status;
    see_it_count(counter);
    CHECK(!kill(child, SIGSTOP) && waitpid(child, &status, WUNTRACED) == child);
    long stopped_at = *counter;
    usleep(2000);
    CHECK(*counter == stopped_at && !kill(child, SIGCONT));
    while (*counter == stopped_at) sched_yield();
    kill(child, SIGKILL), await_status(child, SIGKILL);
    CHECK(!munmap(counter, PAGE) && !close(file));
}

static void counter(void) { count(map(PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, open("/tmp/shared", O_RDWR))); }

// A fork's memory is that of one instant, although other OS threads are writing.
static volatile long first_count, between[1 << 17], second_count;

static void *write_or_fork(void *nth) {
    while ((long)nth == 1 && !is_over) first_count++, between[first_count % (1 << 17)] = 1, second_count++;
    for (int forks = 0; !nth && forks < 5; forks++) {
        pid_t child = fork();
        if (!child) _exit((unsigned long)(first_count - second_count) > 1);
        await_status(child, 0);
    }
    is_over |= !nth;
    return 0;
}

static void forks(void) { together(write_or_fork); }

// A path and a buffer change while they are in a call.
static volatile char path[] = "/tmp/aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";

static void *spoil_or_call(void *nth) {
    static const char bytes[] = {'a', '\xc3', 'b', '\xf0'};
    for (unsigned step = 0; nth && !is_over; step++) path[sizeof path - 2] = bytes[step % 4];
    int ends[2];
    char copy[sizeof path];
    CHECK(!pipe(ends));
    for (int calls = 0; !nth && calls < 500; calls++) {
        CHECK(open((char *)path, O_RDONLY) < 0);
        CHECK(write(ends[1], (char *)path, sizeof path) == sizeof path && read(ends[0], copy, sizeof copy) == sizeof copy);
        CHECK(!memcmp(copy, "/tmp/aaa", 8) && memchr(bytes, copy[sizeof path - 2], 4));
    }
    close(ends[0]), close(ends[1]);
    is_over |= !nth;
    return 0;
}

static void changing_bytes(void) { together(spoil_or_call); }

// No signal is lost, whether its OS thread computes, is about to wait or waits.
static atomic_long handled;
static sem_t never;

static void handle(int signal) { handled += signal == SIGUSR1; }

static void *compute_and_wait(void *unused) {
    while (!is_over) {
        for (long seen = handled; seen % 2 && seen == handled && !is_over;) {}
        sem_wait(&never);
    }
    return unused;
}

static void signals(void) {
    pthread_t target;
    is_over = 0;
    sem_init(&never, 0, 0), signal(SIGUSR1, handle), signal(SIGALRM, handle);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    CHECK(!pthread_create(&target, 0, compute_and_wait, 0));
    for (int sent = 0; sent < 100; sent++) {
        long before = handled;
        pthread_kill(target, SIGUSR1);
        while (handled == before) sched_yield();
    }
    is_over = 1;
    sem_post(&never), pthread_join(target, 0), alarm(0);
}

// No OS thread reads an earlier time than another has read.
static _Atomic uint64_t latest[3];

static uint64_t read_clock(int which) {
    struct timespec exact;
    struct timeval rough;
    if (which == 0) return clock_gettime(CLOCK_MONOTONIC, &exact), exact.tv_sec * 1000000000 + exact.tv_nsec;
    if (which == 1) return gettimeofday(&rough, 0), rough.tv_sec * 1000000 + rough.tv_usec;
    return _mm_lfence(), __rdtsc();
}

static void *read_clocks(void *unused) {
    for (int reads = 0; reads < 3000; reads++) {
        uint64_t before = latest[reads % 3], now = read_clock(reads % 3);
        CHECK(now >= before);
        latest[reads % 3] = now;
    }
    uint64_t began = read_clock(0), wall = read_clock(1);
    usleep(1000);
    CHECK(read_clock(0) >= began + 1000000 && (uint64_t)time(0) + 1 >= wall / 1000000);
    return unused;
}

static void clocks(void) { together(read_clocks); }

// One OS thread asks for a gigabyte. Two others pass a byte to and fro and print, until it has got that.
static int ends[2][2];

static void *grow_or_talk(void *nth) {
    char byte = 1;
    static pthread_barrier_t begun;
    if (!nth) pthread_barrier_init(&begun, 0, THREADS), arrivals = 1;
    while (!arrivals) sched_yield();
    pthread_barrier_wait(&begun);
    if (!nth) map(1 << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE, -1), is_over = 1;
    while ((long)nth == 1 && byte) {
        byte = !is_over;
        CHECK(write(ends[0][1], &byte, 1) == 1 && read(ends[1][0], &byte, 1) == 1 && write(1, ".\n", 2) == 2);
        usleep(1000);
    }
    while ((long)nth == 2 && byte) CHECK(read(ends[0][0], &byte, 1) == 1 && write(ends[1][1], &byte, 1) == 1);
    return 0;
}

static void growth(void) {
    CHECK(!pipe(ends[0]) && !pipe(ends[1]));
    together(grow_or_talk);
}

// All allocate, print and write files at once.
static void *use_everything(void *nth) {
    uint64_t state = (long)nth;
    char name[] = {'/', 't', 'm', 'p', '/', '0' + (long)nth, 0};
    int file = new_file(name, 0);
    for (int step = 0; step < 20; step++) {
        long bytes = 1 + draw(&state) % (mib << 17);
        char *out = malloc(bytes), *back = malloc(bytes);
        memset(out, step, bytes);
        CHECK(write(file, out, bytes) == bytes && pread(file, back, bytes, lseek(file, 0, SEEK_CUR) - bytes) == bytes);
        CHECK(!memcmp(out, back, bytes) && write(1, ".\n", 2) == 2);
        free(out), free(back);
    }
    CHECK(!close(file) && !unlink(name));
    return 0;
}

static void everything(void) { together(use_everything); }

int main(int count, char **words) {
#define MODE(name) {#name, name}
    struct { const char *name; void (*round)(void); } modes[] = {
        MODE(overlap), MODE(frequent_writes), MODE(rare_writes), MODE(mutexes), MODE(first_stores), MODE(changing_view),
        MODE(three_mappings),
        MODE(guards), MODE(writer), MODE(caller), MODE(programs), MODE(counter), MODE(forks), MODE(changing_bytes),
        MODE(signals), MODE(clocks), MODE(growth), MODE(everything)};
    CHECK(count >= 3);
    if (count > 3) mib = atol(words[3]);
    unsigned nth = 0;
    while (strcmp(modes[nth].name, words[1])) CHECK(++nth < sizeof modes / sizeof *modes);
    for (long round = 0; round < atol(words[2]); round++) modes[nth].round(), dprintf(1, "ok %ld\n", round);
}
