/* Each way prints what a few calls answer. With no argument, it lists the ways. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define WAY(name) if (argc == 1 ? !puts(name) : !strcmp(argv[1], name))
#define SHOW(call) show(#call, (long)(call))
#define RW (PROT_READ | PROT_WRITE)

static int ends[2], other;
static char bytes[1 << 20], path[99];
static char table[8192] __attribute__((aligned(4096))) = {7};
static sigjmp_buf back;

static void show(const char *call, long value) { printf("%s = %ld %d\n", call, value, value == -1 ? errno : 0); }
static void *reading(void *_) { return (void *)read(ends[0], bytes, 9); }
static void *writing(void *_) { return (void *)write(ends[1], bytes, 100000); }
static void *locking(void *_) { return (void *)(long)flock(other, LOCK_EX); }
static void *watching(void *_) { return (void *)(long)epoll_wait(other, (void *)bytes, 1, -1); }
static void jump(int signal) { siglongjmp(back, 1); }
static int create(const char *name) { return open(name, O_RDWR | O_CREAT, 0644); }
static char *view(int file, long at, long len, int access) { return mmap(0, len, access, MAP_SHARED, file, at); }

/* Returns once the new OS thread waits. */
static pthread_t start(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, 0, work, 0);
    for (int waits = 0; !waits;) {
        usleep(20000);
        DIR *tasks = opendir("/proc/self/task");
        if (!tasks) break;
        for (struct dirent *task; (task = readdir(tasks));) {
            char state = 0;
            if (!atoi(task->d_name) || atoi(task->d_name) == getpid()) continue;
            sprintf(path, "/proc/self/task/%d/stat", atoi(task->d_name));
            FILE *about = fopen(path, "r");
            fscanf(about, "%*d %*s %c", &state), fclose(about), waits = state == 'S';
        }
        closedir(tasks);
    }
    return thread;
}

static long join(pthread_t thread) {
    void *result;
    return pthread_join(thread, &result), (long)result;
}

static int events(int descriptor) {
    struct pollfd asked = {descriptor, POLLIN | POLLOUT | POLLRDHUP};
    return poll(&asked, 1, 0), asked.revents;
}

static long drain(int descriptor) {
    long sum = 0;
    for (long len; (len = read(descriptor, bytes, sizeof bytes)) > 0;) sum += len;
    return sum;
}

static void make_old(int file) { futimens(file, (struct timespec[]){{5}, {5}}); }
static int is_old(int file) {
    struct stat about;
    return fstat(file, &about), about.st_mtime == 5;
}

int main(int argc, char **argv) {
    char folder[] = "/dev/shm/as-on-linux-XXXXXX";
    if (argc > 1 && chdir(argc > 2 ? argv[2] : mkdtemp(folder))) return 1;
    int file = argc > 1 ? create("file") : -1;
    pthread_t thread;
    signal(SIGPIPE, SIG_IGN), write(file, "contents", 8), pipe(ends);

    WAY("read-over-dup2") { thread = start(reading), dup2(create("file"), ends[0]); SHOW(write(ends[1], "abc", 3)), SHOW(join(thread)), SHOW(write(ends[1], "a", 1)); }
    WAY("write-over-close") { thread = start(writing), close(ends[1]), other = create("next"); SHOW(drain(ends[0])), SHOW(join(thread)), SHOW(lseek(other, 0, SEEK_END)); }
    WAY("flock-over-close") { other = create("file"), flock(file, LOCK_EX), thread = start(locking), close(other), flock(file, LOCK_UN); SHOW(join(thread)), SHOW(flock(file, LOCK_EX | LOCK_NB)); }
    WAY("epoll-over-close") { other = epoll_create(1), epoll_ctl(other, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN}), thread = start(watching), close(other), write(ends[1], "a", 1); SHOW(join(thread)); }
    WAY("exit-in-a-read") { if (!fork()) start(reading), _exit(0); close(ends[0]), wait(0); SHOW(write(ends[1], "a", 1)); }
    WAY("events-of-output") { SHOW(events(1)), SHOW(events(2)); }
    WAY("reset") { socketpair(AF_UNIX, SOCK_STREAM, 0, ends), write(ends[0], "a", 1), write(ends[1], "bc", 2), close(ends[1]); SHOW(events(ends[0])); for (int nth = 0; nth < 3; nth++) SHOW(read(ends[0], bytes, 9)); SHOW(events(ends[0])); }
    WAY("shutdowns") for (int how = 0; how < 9; how++) {
        socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), write(ends[0], "a", 1), write(ends[1], "bc", 2);
        shutdown(ends[0], how % 3), shutdown(ends[1], how / 3);
        for (int end = 0; end < 2; end++) SHOW(events(ends[end])), SHOW(read(ends[end], bytes, 9)), SHOW(write(ends[end], "d", 1));
    }
    WAY("long-listing") {
        int count = 0, again = 0;
        for (int nth = 0; nth < 1500; nth++) sprintf(path, "a-rather-long-name-%d", nth), close(create(path));
        DIR *listing = opendir(".");
        for (struct dirent *entry; (entry = readdir(listing));)
            if (*entry->d_name == 'a') count++, sprintf(path, "b%.50s", entry->d_name), close(create(path));
        for (rewinddir(listing); readdir(listing);) again++;
        SHOW(count), SHOW(again);
    }
    WAY("slashes") {
        mkdir("real", 0755), mkdir("spare", 0755), symlink("real", "link"), symlink("nowhere", "dangling");
        SHOW(rmdir("link/")), SHOW(unlink("link/")), SHOW(rename("link/.", "new")), SHOW(rename("spare", "link/")), SHOW(mkdir("dangling/", 0755));
        SHOW(symlink("real", "new/")), SHOW(link("file", "new/")), SHOW(rename("file/", "new")), SHOW(rename("file", "new/")), SHOW(mkdir("file/", 0755));
        SHOW(renameat2(AT_FDCWD, "link/", AT_FDCWD, "spare", RENAME_EXCHANGE)), SHOW(rename("spare/", "new//")), SHOW(rmdir("new/")), SHOW(rmdir("real"));
    }
    WAY("times-of-stores") {
        volatile char *one = view(file, 0, 8, RW);
        make_old(file), SHOW(is_old(file)), *one = 1, SHOW(is_old(file));
        *one = 2, make_old(file), munmap((void *)one, 8), SHOW(is_old(file)), write(file, "", 0), SHOW(is_old(file));
        one = view(file, 0, 8, PROT_READ), mprotect((void *)one, 8, RW), *one = 3, munmap((void *)one, 8), SHOW(is_old(file)), make_old(file);
        if (!fork()) *view(file, 0, 8, RW) = 4, _exit(0);
        wait(0), SHOW(is_old(file));
    }
    WAY("random-views") {
        struct { char *bytes; long len; } views[6] = {0};
        unsigned long sum = 0, pages = 1;
        for (int step = 0; step < 600; step++) {
            int nth = rand() % 6;
            if (rand() % 4 == 0) pages += rand() % 200, pwrite(file, "e", 1, pages * 4096 - 1);
            if (views[nth].bytes) munmap(views[nth].bytes, views[nth].len);
            long first = rand() % pages, len = (1 + rand() % (pages - first)) * 4096;
            views[nth].bytes = view(file, first * 4096, views[nth].len = len, nth % 2 ? RW : PROT_READ);
            if (nth % 2) views[nth].bytes[0] = step;
            else pwrite(file, &step, 1, first * 4096);
            for (long which = rand() % 6, at = 0; at < views[which].len; at += 4096) sum = sum * 31 + views[which].bytes[at];
        }
        SHOW(sum >> 1);
    }
    WAY("protected-data") {
        signal(SIGSEGV, jump), *table = 8, SHOW(mprotect(table, 4096, PROT_READ)), SHOW(pread(file, table, 1, 0));
        if (!sigsetjmp(back, 1)) *(volatile char *)table = 9;
        SHOW(*(volatile char *)table);
        madvise(table, 4096, MADV_DONTNEED), SHOW(*(volatile char *)table);
    }
    WAY("settings") {
        SHOW(getppid() == 1), SHOW(kill(getppid(), 0));
        SHOW(prctl(PR_SET_NAME, "a name that is too long")), SHOW(prctl(PR_GET_NAME, bytes)), puts(bytes);
        SHOW(setrlimit(RLIMIT_AS, &(struct rlimit){200 << 20, 200 << 20}));
        for (long mib = 100; mib <= 300; mib += 200) SHOW(mmap(0, mib << 20, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED);
    }
    WAY("view-of-a-large-file") {
        for (int mib = 0; mib < 50; mib++) memset(bytes, mib, sizeof bytes), pwrite(file, bytes, sizeof bytes, mib << 20);
        volatile char *copy = mmap(0, 8 << 20, PROT_READ, MAP_PRIVATE, file, 40 << 20);
        if (!fork()) pwrite(file, "new", 3, 41 << 20), _exit(0);
        close(file), unlink("file"), wait(0), SHOW(copy[0]), SHOW(copy[1 << 20]), SHOW(copy[(1 << 20) + 3]);
    }
    WAY("proc") {
        int child = fork();
        if (!child) _exit(read(ends[0], bytes, 1));
        sprintf(path, "/proc/%d/fd/%d", child, file), SHOW(drain(open(path, O_RDONLY)));
        sprintf(path, "/proc/self/fd/%d", file), readlink(path, bytes, 999), SHOW(strcmp(bytes, realpath("file", 0)));
        sprintf(path, "/proc/%d/cmdline", child), drain(open(path, O_RDONLY)), SHOW(strcmp(strchr(bytes, 0) + 1, "proc"));
        sprintf(path, "/proc/%d", child), SHOW(access(path, F_OK)), write(ends[1], "a", 1), wait(0), SHOW(access(path, F_OK)), SHOW(access("/proc/0", F_OK));
    }
}
