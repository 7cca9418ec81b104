/* corners WHAT: prints what Linux answers in one corner. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/wait.h>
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
    IS("two-protections") resize(PAGE), map(1, RW, MAP_SHARED), show(map(1, PROT_NONE, MAP_SHARED), 1);
    IS("mincore") {
        unsigned char is_present;
        mincore(map(1, RW, MAP_PRIVATE | MAP_ANONYMOUS), PAGE, &is_present), printf("%d\n", is_present);
    }
    IS("system-time") {
        struct rusage usage;
        for (int step = 0; step < 300000; step++) put(0, 1);
        getrusage(RUSAGE_SELF, &usage), printf("%d\n", usage.ru_stime.tv_sec || usage.ru_stime.tv_usec);
    }
}
