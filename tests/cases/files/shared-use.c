// shared-use SEED STEPS PAUSE_US: uses large files at random from children, executed programs, OS threads, a signal's
// handler and lasting mappings. It prints sums of all that it reads, which are the same in any right run.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(holds) ((holds) ? (void)0 : (perror(#holds), _exit(3)))
enum { MIB = 1 << 20, FILES = 3, REACH = 24 * MIB, MOST = 3 * MIB, PAGE = 4096 };

static unsigned long state, sum, words[MOST / 8];
static char *const buffer = (char *)words;
static int files[FILES], ticks_file;
static volatile long ticks;

static long draw(long below) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 24) % below;
}

// Often at the edge of a chunk.
static long place(long below) { return draw(2) ? draw(below) : labs(draw(below / MIB) * MIB + draw(3) - 1); }
static long size(int file) { return lseek(file, 0, SEEK_END); }

static void fold(const char *bytes, long len) {
    MUST(len >= 0);
    unsigned long word;
    for (; len >= 8; len -= 8) memcpy(&word, bytes + len - 8, 8), sum = (sum ^ sum >> 29) * 31 + word;
    while (len--) sum = sum * 31 + bytes[len];
}

static void put(int file) {
    long len = place(MOST), seed = draw(5) ? draw(1L << 38) : 0;
    for (long at = 0; at <= len / 8; at++) words[at] = seed * (at + 1);
    MUST(pwrite(file, buffer, len, place(REACH)) == len);
}

static void copy(int from, int to) {
    long source = place(REACH), target = place(REACH), left = place(MOST), way = draw(3), done = 1;
    int ends[2];
    if (from == to) way = 2, target = source + left + PAGE;
    MUST(!pipe(ends) && lseek(to, target, SEEK_SET) == target);
    for (; left && done; left -= done) {
        if (way == 0) done = copy_file_range(from, &source, to, &target, left, 0);
        if (way == 1) done = sendfile(to, from, &source, left);
        if (way == 2) done = splice(from, &source, ends[1], 0, left, 0);
        MUST(done >= 0);
        for (long held = way == 2 ? done : 0, out; held; held -= out) MUST((out = splice(ends[0], 0, to, &target, held, 0)) > 0);
    }
    close(ends[0]), close(ends[1]);
}

static void map(int file) {
    long start = place(REACH / 2) / PAGE * PAGE, len = place(MOST) + 1, is_shared = draw(2);
    if (start + len > size(file)) return;
    char *view = mmap(0, len, PROT_READ | PROT_WRITE, is_shared ? MAP_SHARED : MAP_PRIVATE, file, start);
    MUST(view != MAP_FAILED);
    view[draw(len)]++;
    if (is_shared) put(file), put(file);
    view[len - 1]++;
    fold(view, len);
    MUST(!munmap(view, len));
}

static void in_child(int file, char *program) {
    char seed[24], number[24];
    sprintf(seed, "%ld", draw(1L << 38)), sprintf(number, "%d", file);
    int executes = draw(2), status, child = fork();
    if (!child && executes) MUST(!execl("/proc/self/exe", program, seed, number, NULL));
    if (!child) put(file), _exit(0);
    MUST(waitpid(child, &status, 0) == child && !status);
}

static void replace(int nth) {
    char name[] = {'a' + nth, 0};
    int file = open("new", O_RDWR | O_CREAT, 0644);
    MUST(!rename("new", name));
    put(file);
    if (files[nth]) copy(files[nth], file), close(files[nth]);
    files[nth] = file;
}

static void append(int file) {
    struct iovec parts[] = {{buffer, place(MOST)}, {buffer + 1, 0}, {buffer + 7, draw(MIB)}};
    MUST(!fcntl(file, F_SETFL, O_APPEND) && writev(file, parts, 3) >= 0 && !fcntl(file, F_SETFL, 0));
}

static void *beside(void *unused) {
    static char mine[MOST];
    FILE *file = tmpfile();
    for (int nth = 1; nth < 5; nth++) MUST(write(fileno(file), memset(mine, nth, MOST), MOST) == MOST), sched_yield();
    for (int nth = 1; nth < 5; nth++) {
        MUST(pread(fileno(file), mine, MOST, (nth - 1L) * MOST) == MOST);
        MUST(*mine == nth && !memcmp(mine, mine + 1, MOST - 1));
    }
    fclose(file);
    return unused;
}

static void tick(int number) {
    MUST(pwrite(ticks_file, &number, 1, REACH + __atomic_fetch_add(&ticks, 1, __ATOMIC_SEQ_CST)) == 1);
}

int main(int count, char **args) {
    state = atol(args[1]);
    if (count == 3) return put(atoi(args[2])), 0;
    for (int nth = 0; nth < FILES; nth++) replace(nth);
    ticks_file = fileno(tmpfile());
    signal(SIGALRM, tick);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 50000}, {0, 50000}}, 0);
    for (int step = 1; step <= atoi(args[2]); step++) {
        int nth = draw(FILES), file = files[nth];
        long start = place(REACH), len = place(MOST) + 1;
        pthread_t other;
        switch (draw(16)) {
        case 0: MUST(!ftruncate(file, start)); break;
        case 1: MUST(!fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, len)); break;
        case 2: case 3: copy(files[draw(FILES)], file); break;
        case 4: case 5: map(file); break;
        case 6: in_child(file, *args); break;
        case 7: replace(nth); break;
        case 8: append(file); break;
        case 9: MUST(!pthread_create(&other, 0, beside, 0)), put(file), sched_yield(), put(file), pthread_join(other, 0); break;
        case 10: case 11: case 12: fold(buffer, pread(file, buffer, len, start)); break;
        default: put(file);
        }
        printf("%d %ld %lx\n", step, size(file), sum), fflush(stdout);
        usleep(atoi(args[3]));
    }
    signal(SIGALRM, SIG_IGN);
    MUST(pread(ticks_file, buffer, MOST, REACH) == ticks && !memchr(buffer, 0, ticks));
    MUST(!link("a", "linked"));
}
