/* corners WHAT: prints what Linux answers in one corner. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE };
#define IS(name) if (!strcmp(argv[1], name))

static int file;
static sigjmp_buf back;

static void on_fault(int signal) { siglongjmp(back, signal); }
static void on_warning(int signal) { puts("warned"); }
static char *map(long pages, int protection, int flags) { return mmap(0, pages * PAGE, protection, flags, file, 0); }
static void put(long page, char byte) { if (pwrite(file, &byte, 1, page * PAGE) != 1) printf("refused "); }
static void resize(long bytes) { if (ftruncate(file, bytes)) printf("refused "); }

static void show_error(long result) { printf("%d\n", result < 0 ? errno : 0); }

static void show(volatile char *view, int pages) {
    for (volatile int page = 0; page < pages; page++) {
        int signal = sigsetjmp(back, 1);
        printf(signal ? "signal %d, " : "%d, ", signal ? signal : view[page * PAGE]);
    }
    puts("");
}

static void show_holes(void) {
    struct stat about;
    for (long at = 0, data; (data = lseek(file, at, SEEK_DATA)) >= 0;) printf("%ld-%ld ", data, at = lseek(file, data, SEEK_HOLE));
    printf("sparse: %d\n", !fstat(file, &about) && about.st_blocks * 512 < about.st_size / 2);
}

/* These differ between runs. */
static void show_measures(void) {
    static char untouched[64 * PAGE] __attribute__((aligned(PAGE)));
    static int calls;
    unsigned char are_present[64], count = 0;
    struct rusage usage;
    struct tms ticks;
    (void)((volatile char *)untouched)[calls++ * 7 % 64 * PAGE];
    mincore(untouched, sizeof untouched, are_present), getrusage(RUSAGE_SELF, &usage), times(&ticks);
    for (int page = 0; page < 64; page++) count += are_present[page];
    printf("measured %d %ld %ld %ld\n", count, usage.ru_stime.tv_usec, ticks.tms_stime, ticks.tms_cstime);
}

/* The number after `name` in a process's file, or without a name the field of that number. */
static long measure(int process, const char *path, const char *name, int field) {
    char text[4096] = {}, *at = text;
    sprintf(text, "/proc/%d/%s", process, path);
    int from = open(text, O_RDONLY);
    if (read(from, text, sizeof text - 1) <= 0 || close(from) || name && !(at = strstr(text, name))) exit(3);
    while (--field > 0) at = strchr(at, ' ') + 1;
    return atol(at + (name ? strlen(name) : 0));
}

static long ticks_of(int process, int field) { return measure(process, "stat", 0, field) + measure(process, "stat", 0, field + 1); }
static long ticks_in(struct rusage *it) { return (it->ru_utime.tv_sec + it->ru_stime.tv_sec) * 100 + (it->ru_utime.tv_usec + it->ru_stime.tv_usec) / 10000; }

/* Says whether the file has been dated since the last call. */
static void show_date(void) {
    struct stat about;
    fstat(file, &about), printf("%d ", about.st_mtime != 1000), futimens(file, (struct timespec[]){{1000}, {1000}});
}

int main(int argc, char **argv) {
    int ends[2], status;
    setbuf(stdout, 0);
    signal(SIGBUS, on_fault), signal(SIGSEGV, on_fault);
    if ((file = memfd_create("file", 0)) < 0 || pipe(ends)) return 1;
    IS("writable-private-view") {
        resize(8 * PAGE);
        char *view = map(8, RW, MAP_PRIVATE);
        srand(1);
        for (int step = 0, is_child = 0; step < 2000; step++) {
            char page = rand() % 8, byte = rand(), *at = view + page * PAGE;
            switch (rand() % 8) {
            case 0: mprotect(at, PAGE, RW), *at = *(volatile char *)at; break;
            case 1: printf("%zd ", pread(file, at, 1, rand() % 8 * PAGE)); break;
            case 2: mprotect(at, PAGE, byte & 1 ? RW : PROT_READ); break;
            case 3: case 4: madvise(at, PAGE, MADV_DONTNEED); break;
            case 5:
                if (is_child) _exit(0);
                if (!(is_child = !fork())) wait(0), rand();
                break;
            default: put(page, byte);
            }
            show(view, 8);
        }
    }
    IS("fixed-view") {
        resize(2 * PAGE);
        char *code = map(2, PROT_READ | PROT_EXEC, MAP_SHARED);
        char *fixed = mmap(map(2, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS), 2 * PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, file, 0);
        put(1, 7), show(code, 2), show(fixed, 2);
        resize(0), resize(2 * PAGE), show(code, 2), show(fixed, 2);
    }
    IS("past-the-end") {
        char *view = map(4, RW, MAP_SHARED);
        show(view, 4), put(1, 7), show(view, 4), resize(1), show(view, 4);
        printf("%zd\n", write(ends[1], view + PAGE, 1));
        if (!fork()) resize(3 * PAGE), _exit(view[PAGE] = 9);
        wait(0), show(view, 4), munmap(view, 4 * PAGE), put(3, 5), show(map(4, RW, MAP_SHARED), 4);
    }
    IS("copy-from-a-protected-file") {
        int source = file;
        put(0, 7), map(1, PROT_NONE, MAP_SHARED), file = memfd_create("copy", 0);
        char *view = map(2, PROT_READ, MAP_SHARED);
        printf("%zd\n", copy_file_range(source, 0, file, 0, 1, 0)), show(view, 2);
    }
    IS("holes") {
        put(3, 1), show_holes(), resize(1 << 30), put(100000, 2), show_holes();
        fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, 4 * PAGE), show_holes();
        char *view = map(1, RW, MAP_SHARED);
        resize(0), resize(9 * PAGE + 1), *view = 1, show_holes();
    }
    IS("many-holes") {
        for (int page = 0; page < 400; page += 2) put(page, 1);
        show_holes();
    }
    IS("many-sparse-files") for (int nth = 0; nth < 40; nth++) file = memfd_create("file", 0), put(9, 1), show_holes();
    IS("idle") {
        if (fork()) return 0;
        close(1), getchar();
    }
    IS("busy-program") {
        int copy = open("copy", O_WRONLY | O_CREAT, 0755), own = open("/proc/self/exe", O_RDONLY), alive[2];
        char *idle[] = {"./copy", "idle", 0}, bytes[PAGE];
        for (long len; (len = read(own, bytes, PAGE)) > 0 && write(copy, bytes, len) == len;) {}
        if (!fork()) close(0), show_error(execv(*idle, idle)), _exit(0);
        wait(0), close(copy), show_error(pipe(alive));
        /* What is left running is a fork of the process that executed the file. */
        if (!fork()) dup2(ends[0], 0), close(ends[1]), show_error(execv(*idle, idle)), _exit(0);
        wait(0), close(alive[1]), rename("copy", "moved");
        int flags[] = {O_RDONLY, O_PATH | O_WRONLY, O_WRONLY, O_RDWR | O_APPEND, O_RDONLY | O_TRUNC, O_WRONLY | O_CREAT | O_EXCL};
        for (int nth = 0; nth < 6; nth++) show_error(open("moved", flags[nth], 0));
        show_error(truncate("moved", 1));
        close(ends[1]), show_error(read(alive[0], bytes, 1));
        /* Linux lets go late if another process is looking at this one. */
        for (int tries = 0; tries < 300 && truncate("moved", 1); tries++) usleep(100000);
        show_error(truncate("moved", 1)), unlink("moved");
    }
    IS("links") {
        struct stat about;
        mkdir("top", 0700), mkdir("top/a", 0700), mkdir("top/a/b", 0700), mkdir("top/c", 0700), mkfifo("top/d", 0600);
        stat("top", &about), printf("%ld\n", about.st_nlink);
        unlink("top/d"), rmdir("top/c"), rmdir("top/a/b"), rmdir("top/a"), rmdir("top");
    }
    IS("twin-links") {
        struct stat one, other;
        show_error(symlink("nowhere", "one")), show_error(link("one", "other")), show_error(rename("one", "other"));
        if (!lstat("one", &one) && !lstat("other", &other)) printf("%d %ld\n", one.st_ino == other.st_ino, one.st_nlink);
        unlink("one"), lstat("other", &other), printf("%ld\n", other.st_nlink), unlink("other");
    }
    IS("statfs") {
        struct statfs about;
        fstatfs(ends[0], &about), printf("%lx %ld\n", about.f_type, about.f_blocks);
        statfs("/proc", &about), printf("%lx %ld\n", about.f_type, about.f_blocks);
    }
    IS("cpu-limit") {
        if (!fork()) {
            signal(SIGXCPU, on_warning), setrlimit(RLIMIT_CPU, &(struct rlimit){1, 2}), sleep(3), puts("slept");
            for (volatile long count = 0;; count++) {}
        }
        wait(&status), printf("%d\n", status);
    }
    IS("rewound-proc-file") {
        int name = open("/proc/self/comm", O_RDONLY);
        char text[32];
        read(name, text, sizeof text), prctl(PR_SET_NAME, "renamed"), lseek(name, 0, SEEK_SET);
        printf("%.*s", (int)read(name, text, sizeof text), text);
    }
    IS("private-view-past-the-end") {
        char *view = map(3, PROT_READ, MAP_PRIVATE), *own = map(3, RW, MAP_PRIVATE);
        put(0, 1), show(view, 3), show(own, 3), printf("%zd\n", write(ends[1], view + PAGE, 1));
        if (!fork()) put(1, 2), _exit(0);
        wait(0), own[PAGE] = 3, show(view, 3), show(own, 3), resize(1), show(view, 3), show(own, 3);
        put(1, 4), show(view, 3), show(own, 3);
        if (!sigsetjmp(back, 1)) view[PAGE] = 5, puts("stored");
    }
    IS("private-view-beside-a-shared-one") {
        resize(PAGE);
        char *view = map(1, PROT_READ, MAP_PRIVATE);
        *map(1, RW, MAP_SHARED) = 1, show(view, 1);
    }
    IS("much-stored-view") {
        resize(5000 * PAGE);
        char *view = memset(map(5000, RW, MAP_PRIVATE), 1, 4999 * PAGE);
        put(4999, 2), show(view + 4999 * PAGE, 1);
    }
    IS("mixed-views") {
        enum { PAGES = 200 };
        resize(PAGES * PAGE);
        char *shared = map(PAGES, RW, MAP_SHARED), *view = map(PAGES, PROT_READ, MAP_PRIVATE), *own = map(PAGES, RW, MAP_PRIVATE);
        unsigned long sum = 0;
        srand(2);
        for (int step = 0, is_child = 0; step < (argc > 2 ? atoi(argv[2]) : 6000); step++) {
            long at = rand() % ((PAGES - 3) * PAGE), near = rand() % (40 * PAGE), len = rand() % (2 * PAGE);
            char *to = shared + at, *from = view + at - (at ? rand() % 2 * (rand() % at % 5000) : 0);
            switch (rand() % 12) {
            case 0: own[near] = step; break;
            case 1: madvise(own + near / PAGE * PAGE, PAGE, MADV_DONTNEED); break;
            case 2: sum += write(ends[1], view + at, 8) + read(ends[0], shared + near, 8); break;
            case 3: __asm__ volatile("rep movsb" : "+D"(to), "+S"(from), "+c"((long){from == view + at || to - shared - (from - view) > len ? len : 0}) : : "memory"); break;
            case 4: put(near / PAGE, step); break;
            case 5: for (int page = 0; page < PAGES; page += 2) ((volatile char *)shared)[page * PAGE] = step; break;
            case 6:
                if (is_child) printf("%lx\n", sum), _exit(0);
                if (step % 8 == 0 && !(is_child = !fork())) wait(0), rand();
                break;
            default: ((volatile char *)shared)[at] = step;
            }
            if (argc > 3 && step % 500 == 0) show_measures();
            for (volatile char *each = view; each; each = each == view ? own : 0) sum = sum * 31 + each[at] + each[near] + each[near / PAGE * PAGE] + each[at + len];
        }
        for (long at = 0; at < PAGES * PAGE; at++) sum = sum * 31 + shared[at] + 3 * view[at] + 5 * own[at];
        printf("%lx\n", sum);
    }
    IS("woken-writer") {
        char byte, filler[PAGE] = {};
        resize(PAGE);
        char *view = map(1, PROT_READ, MAP_PRIVATE);
        if (!fork()) {
            usleep(300000), put(0, 7);
            for (int nth = 0; nth < 16; nth++) read(ends[0], filler, PAGE);
            read(ends[0], &byte, 1), printf("%d\n", byte), _exit(0);
        }
        for (int nth = 0; nth < 16; nth++) write(ends[1], filler, PAGE);
        write(ends[1], view, 1), wait(0);
    }
    if (!strncmp(argv[1], "scattered-", 10)) {
        resize(1000 * PAGE);
        char *view = map(1000, RW, MAP_PRIVATE);
        for (int page = 0; page < 1000; page += 2) view[page * PAGE] = 1;
        IS("scattered-and-saved") printf("%zd\n", pwrite(file, view, 1000 * PAGE, 0)), show(view, 1000);
        for (int page = 0; page < 1000; page++) put(page, 2);
        for (int page = 0; page < 1000; page += 2) show(view + page * PAGE, 1);
        IS("scattered-and-read") show(view + 999 * PAGE, 1);
        IS("scattered-and-sent") printf("%zd\n", write(ends[1], view + 999 * PAGE, 1));
        madvise(view + 990 * PAGE, 9 * PAGE, MADV_DONTNEED), show(view + 990 * PAGE, 9), resize(0), resize(1000 * PAGE), show(view, 1000);
    }
    IS("mapped-holes") {
        resize(600 * PAGE);
        char *view = map(600, RW, MAP_SHARED);
        view[3 * PAGE] = view[500 * PAGE + 7] = 1, munmap(view, 600 * PAGE), show_holes();
    }
    IS("vast-numbers-of-holes") {
        long count = 0;
        for (int page = 0; page < 20000; page += 2) put(page, 1);
        for (long at = 0; (at = lseek(file, at, SEEK_DATA)) >= 0; count++) at = lseek(file, at, SEEK_HOLE);
        printf("%ld\n", count);
    }
    IS("two-protections") {
        resize(PAGE), map(1, RW, MAP_SHARED), show(map(1, PROT_NONE, MAP_SHARED), 1);
        if (!sigsetjmp(back, 1)) *(volatile char *)map(1, PROT_READ, MAP_SHARED) = 1, puts("stored");
    }
    IS("one-of-two-protected") {
        resize(PAGE), map(1, RW, MAP_SHARED);
        char *second = map(1, RW, MAP_SHARED);
        show_error(mprotect(second, PAGE, PROT_READ)), *second = 1;
    }
    IS("mirrors") {
        enum { PAGES = 300, VIEWS = 5 };
        static struct { char *at; long first, pages; int protection; } views[VIEWS];
        static unsigned long sum;
        static int step, is_child;
        resize(PAGES * PAGE), srand(3);
        for (; step < (argc > 2 ? atoi(argv[2]) : 6000); step++) {
            __auto_type it = &views[rand() % VIEWS];
            if (!it->at || rand() % 60 == 0) {
                if (it->at) munmap(it->at, it->pages * PAGE);
                it->first = rand() % 8, it->pages = rand() % 2 ? 8 : PAGES - 8, it->protection = (int[]){RW, RW, RW, PROT_READ, PROT_READ, PROT_NONE}[rand() % 6];
                it->at = mmap(0, it->pages * PAGE, it->protection, MAP_SHARED, file, it->first * PAGE);
            }
            long near = rand() % (8 * PAGE - 8) & ~0xff0 | (rand() % 2 ? 0xff0 : 0);
            volatile char *at = it->at + (near < 8 * PAGE - 8 ? near : 0);
            char byte;
            if (sigsetjmp(back, 0)) sum = sum * 31 + 1, sigsetmask(0);
            else switch (rand() % 16) {
            case 0: sum += pread(file, (char *)at, 1, (PAGES - 1) * PAGE), put(PAGES - 1, step); break;
            case 1: sum = sum * 31 + pread(file, &byte, 1, near) + byte; break;
            case 2: put(near / PAGE, step); break;
            case 3: for (int page = 0; page < it->pages; page += 2) ((volatile char *)it->at)[page * PAGE] += step; break;
            case 4:
                if (is_child) printf("%lx\n", sum), _exit(0);
                if (step % 8 == 0 && !(is_child = !fork())) wait(0), rand();
                break;
            case 5 ... 9: *(volatile long *)at += step; break;
            default: sum = sum * 31 + *(volatile long *)at;
            }
            if (argc > 3 && step % 200 == 0) printf("measured %ld %ld\n", ticks_of(getpid(), 14), ticks_of(is_child ? getppid() : getpid(), 16));
        }
        for (long at = 0, word; pread(file, &word, 8, at) == 8; at += at % PAGE == 16 ? PAGE - 32 : 8) sum = sum * 31 + word;
        printf("%lx\n", sum);
    }
    IS("mirrored-futex") {
        resize(PAGE);
        volatile int *seen = (int *)map(1, PROT_READ, MAP_SHARED), *word = (int *)map(1, RW, MAP_SHARED);
        if (!fork()) {
            while (!*seen) syscall(SYS_futex, seen, FUTEX_WAIT, 0, 0);
            _exit(*seen);
        }
        while (syscall(SYS_futex, word, FUTEX_WAKE, 1) != 1) usleep(1000);
        *word = 7, syscall(SYS_futex, word, FUTEX_WAKE, 1), wait(&status), printf("%d\n", status);
    }
    IS("dates") {
        enum { PAGES = 2048 };
        file = open("stored", O_RDWR);
        volatile char *view = map(PAGES, RW, MAP_SHARED);
        show_date(), show(view, 2), msync((char *)view, PAGES * PAGE, MS_SYNC), show_date(), munmap((char *)view, PAGES * PAGE), show_date();
        view = map(PAGES, RW, MAP_SHARED), view[9] = 1, msync((char *)view, PAGES * PAGE, MS_SYNC), show_date(), show_date();
        write(ends[1], "a", 1), read(ends[0], (char *)view + 1000 * PAGE, 1), show_date();
        if (!fork()) view[500 * PAGE] = 2, _exit(0);
        wait(0), show_date(), munmap((char *)view, PAGES * PAGE), show_date();
        map(PAGES, RW, MAP_SHARED)[1500 * PAGE] = 3;
        file = open("kept", O_RDWR), show(map(PAGES, RW, MAP_SHARED), 1);
    }
    IS("same-byte") for (int pages = 1; pages <= 1000; pages *= 1000) {
        resize(2 * pages * PAGE);
        volatile char *one = map(pages, RW, MAP_SHARED), *other = mmap(0, pages * PAGE, RW, MAP_SHARED, file, pages * PAGE);
        show_date(), show_date(), *one = 0, show_date(), munmap((char *)one, pages * PAGE), show_date();
        *other = 0, munmap((char *)other, pages * PAGE), show_date();
        one = map(pages, RW, MAP_SHARED), write(ends[1], "", 1), show_date(), read(ends[0], (char *)one, 1), show_date();
        munmap((char *)one, pages * PAGE), show_date(), puts("");
    }
    IS("stored-past-the-end") for (int way = 0; way < 6; way++) {
        char byte = 1;
        resize(0), resize(100);
        volatile char *view = map(2, RW, MAP_SHARED);
        view[200] = 7;
        if (way % 2) munmap((char *)view, 2 * PAGE);
        way < 2 ? resize(2 * PAGE) : way < 4 ? put(1, 1) : show_error(fallocate(file, 0, 0, 300));
        pread(file, &byte, 1, 200), printf("%d\n", byte);
        if (way % 2 == 0) show(view + 200, 1), munmap((char *)view, 2 * PAGE);
    }
    IS("measures") {
        enum { BYTES = 50 << 20 };
        struct rusage own, waited;
        struct tms ticks;
        int child = fork();
        if (!child) {
            char *held = memset(map(BYTES / PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS), 1, BYTES);
            write(file, held, 1 << 20);
            do for (volatile long count = 0; count < 10000000; count++) {}
            while (!getrusage(RUSAGE_SELF, &own) && ticks_in(&own) < 30);
            write(ends[1], &own, sizeof own), pause();
        }
        read(ends[0], &own, sizeof own);
        long shown = ticks_of(child, 14), sizes[] = {measure(child, "stat", 0, 24) * PAGE >> 10, measure(child, "statm", 0, 2) * PAGE >> 10,
            measure(child, "status", "VmHWM:", 0), measure(child, "smaps_rollup", "Pss:", 0), own.ru_maxrss, 0};
        printf("%ld %ld\n", measure(child, "io", "wchar:", 0) >> 20, measure(child, "io", "rchar:", 0));
        kill(child, SIGKILL), wait4(child, &status, 0, &waited), times(&ticks), sizes[5] = waited.ru_maxrss;
        for (int nth = 0; nth < 6; nth++) printf("%d ", sizes[nth] > BYTES / 1024 * 0.9 && sizes[nth] < BYTES / 1024 * 1.1);
        printf("%d %d %d %ld\n", shown + 2 >= ticks_in(&own), shown <= ticks_in(&waited) + 1, ticks_of(getpid(), 16) == ticks.tms_cutime + ticks.tms_cstime,
               measure(getpid(), "io", "wchar:", 0) >> 20);
    }
    IS("vdso-keeps-vectors") for (int step = 0; step < 3; step++) {
        struct timespec now;
        long kept[2];
        __asm__ volatile("movq %0, %%xmm15; movq %0, %%xmm9" : : "r"((long)step) : "xmm15", "xmm9");
        clock_gettime(CLOCK_REALTIME, &now);
        __asm__ volatile("movq %%xmm15, %0; movq %%xmm9, %1" : "=r"(kept[0]), "=r"(kept[1]));
        printf("%ld %ld\n", kept[0], kept[1]);
    }
    IS("mincore") for (int flag = 0; flag <= MAP_POPULATE; flag += MAP_POPULATE) {
        unsigned char are_present[8];
        volatile char *view = map(8, RW, MAP_PRIVATE | MAP_ANONYMOUS | flag);
        view[PAGE] = 1, view[2 * PAGE] = view[4 * PAGE], view[7 * PAGE] = 1, madvise((char *)view + 7 * PAGE, flag ? 0 : PAGE, MADV_DONTNEED);
        mincore((char *)view, 8 * PAGE, are_present);
        for (int page = 0; page < 8; page++) printf("%d%c", are_present[page], page < 7 ? ' ' : '\n');
    }
    IS("system-time") {
        struct rusage usage, last = {};
        struct tms ticks;
        if (!fork()) {
            for (int step = 0; step < 600000; step++) {
                put(0, 1);
                if (step % 100) continue;
                getrusage(RUSAGE_SELF, &usage);
                if (timercmp(&usage.ru_stime, &last.ru_stime, <) || timercmp(&usage.ru_utime, &last.ru_utime, <)) puts("went back");
                last = usage;
            }
            getrusage(RUSAGE_THREAD, &last), times(&ticks);
            printf("%d %d %d\n", timerisset(&usage.ru_stime), timerisset(&last.ru_stime), ticks.tms_stime > 0), _exit(0);
        }
        wait4(-1, &status, 0, &last), getrusage(RUSAGE_CHILDREN, &usage), times(&ticks);
        printf("%d %d %d\n", timerisset(&usage.ru_stime), timerisset(&last.ru_stime), ticks.tms_cstime > 0);
        for (volatile long count = 0; count < 500000000; count++) {}
        times(&ticks), printf("%d\n", ticks.tms_stime < ticks.tms_utime);
    }
}
