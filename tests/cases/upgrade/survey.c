/* Prints the answers to a wide range of calls, refused ones too, before the barrier and again after it. A replay must repeat them all. */
/* CAN_FORK says whether the release has processes. A child would go on with the survey, so later_calls.c makes those. */
#define _GNU_SOURCE
#include "barrier.h"
#include <elf.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <tidewater.h>
#include <x86intrin.h>

static unsigned long out[512];

/* Shows a call's result, and whatever it wrote to `out`. */
static long show(const char *what, long result) {
    printf("%lu: %s = %ld", tw_rank(), what, result == -1 ? -errno : result);
    for (int at = 0; at < 512; at++)
        if (out[at]) printf(" %d:%lx", at, out[at]);
    memset(out, 0, sizeof out);
    puts("");
    return result;
}
#define ASK(call, ...) show(#call "(" #__VA_ARGS__ ")", syscall(SYS_##call, ##__VA_ARGS__, 0L, 0L, 0L, 0L, 0L, 0L))
/* For an answer that differs from job to job. */
#define ASK_VARYING(...) (printf("~"), ASK(__VA_ARGS__))

static void files(void) {
    ASK(umask, 077), ASK(umask, 027), ASK(mkdir, "folder", 0700), ASK(stat, "folder", out), ASK(getcwd, out, 99);
    long file = ASK(open, "folder/.made", O_CREAT | O_RDWR, 0600);
    ASK(write, file, "abcdef", 6), ASK(fstat, file, out), ASK(fchmod, file, 0751), ASK(fstat, file, out);
    ASK(chmod, "folder/.made", 0400), ASK(access, "folder/.made", W_OK), ASK(access, "folder/.made", X_OK);
    ASK(statx, AT_FDCWD, "folder/.made", 0, 0xfff, out), ASK(lstat, "folder/.made", out), ASK(statfs, ".", out);
    ASK(lseek, file, 9000L, SEEK_SET), ASK(write, file, "g", 1), ASK(lseek, file, 0L, SEEK_HOLE), ASK(pread64, file, out, 9);
    ASK(mmap, 0L, 4096L, PROT_WRITE, MAP_SHARED, file), ASK(mmap, 0L, 4096L, PROT_READ, MAP_SHARED, file), ASK(pwrite64, file, "A", 1);
    ASK(fcntl, file, F_GETFL), ASK(fcntl, file, F_SETLEASE), ASK(fcntl, file, F_GETLK, out), ASK(flock, file, LOCK_SH), ASK(dup, file);
    ASK(link, "folder/.made", "hard"), ASK(symlink, "folder", "soft"), ASK(rmdir, "folder"), ASK(pipe2, out), ASK(ioctl, 1, 0x5401, out);
    ASK(open, "plain", O_RDWR), ASK(unlink, "plain"), ASK(rename, "plain", "other"), ASK(open, "\xff", O_RDONLY), ASK(read, 0, out, 20);
    ASK(open, "/nowhere", O_RDONLY), ASK(open, "/usr/new", O_CREAT | O_WRONLY, 0666), ASK(open, "/tmp/scratch", O_CREAT | O_WRONLY, 0666);
    const char *paths[] = {"plain", ".", "..", "/", "/tmp", "/dev", "/dev/null", "/dev/zero", "/dev/shm", "/dev/tty", "/etc/passwd",
                           "/etc/localtime", "/etc/ld.so.cache", "/lib64", "/bin/sh", "/proc/self/exe", "/proc/self/maps",
                           "/proc/self/status", "/proc/cpuinfo", "/proc/meminfo", "/sys/devices/system/cpu/online", 0};
    for (const char **path = paths; *path; path++) {
        printf("%s ", *path), ASK(stat, *path, out), ASK(readlink, *path, out, 99);
        if ((file = ASK(open, *path, O_RDONLY)) < 0) continue;
        if (CAN_FORK && strstr(*path, "status")) printf("~"); /* It has the process's id. */
        ASK(read, file, out, 64), ASK(getdents64, file, out, 999), ASK(close, file);
    }
    for (long standard = 0; standard < 3; standard++) ASK(fstat, standard, out), ASK(lseek, standard, 0L, SEEK_CUR);
}

static void memory(void) {
    const long both = PROT_READ | PROT_WRITE, private = MAP_PRIVATE | MAP_ANONYMOUS;
    long end = ASK(brk, 0L), at = 0;
    ASK(brk, end + 100000), ASK(brk, end);
    for (long bytes = 4096; bytes <= 1 << 20; bytes *= 4) at = ASK(mmap, 0L, bytes, both, private, -1L);
    ASK(munmap, at + 8192, 8192L), ASK(mmap, 0L, 4096L, both, private, -1L), ASK(mprotect, at + 65536, 4096L, PROT_READ | PROT_EXEC);
    ASK(madvise, at, 4096L, MADV_DONTNEED), ASK(madvise, at, 4096L, MADV_REMOVE), ASK(mremap, at, 4096L, 4096L, MREMAP_FIXED | MREMAP_MAYMOVE);
    ASK(mremap, at, 8192L, 500000L, MREMAP_MAYMOVE), ASK(mmap, 0L, 4096L, both, private | MAP_32BIT, -1L);
    ASK(mmap, 1L << 20, 4096L, both, private | MAP_FIXED, -1L), ASK(mprotect, (long)memory & -4096, 4096L, both | PROT_EXEC);
    ASK(sysinfo, out);
}

static void process(void) {
    ASK(getpid), ASK(gettid), ASK(uname, out), ASK(sched_getaffinity, 0, 128, out), ASK(getcpu, out, out + 1);
    if (!CAN_FORK) ASK(fork);
    for (long limit = 0; limit < RLIMIT_NLIMITS; limit++) ASK(getrlimit, limit, out);
    ASK(setrlimit, RLIMIT_NOFILE, (&(struct rlimit){1 << 30, 1 << 30})), ASK(kill, 7, SIGTERM), ASK(futex, out, FUTEX_WAKE_OP);
    long user = 1 << (SIGUSR1 - 1);
    ASK(rt_sigprocmask, SIG_BLOCK, &user, out, 8), raise(SIGUSR1), ASK(rt_sigpending, out, 8), ASK(rt_sigtimedwait, &user, out, 0L, 8);
    for (long option = 0; option < 70; option++) ASK(prctl, option, 1L), ASK(prctl, option, out);
    for (long clock = 0; clock < 8; clock++) ASK(clock_getres, clock, out), ASK_VARYING(clock_gettime, clock, out);
    volatile unsigned long unlogged = __rdtsc();
    (void)unlogged;
    ASK_VARYING(getrandom, out, 24), ASK_VARYING(gettimeofday, out), ASK_VARYING(time), ASK_VARYING(times, out), ASK_VARYING(getrusage, 0, out);
}

/* Every call that returns, with null arguments. The ranks share them out, since a thread is given only 64 notices. */
static void sweep(void) {
    for (long number = tw_rank(); number < 480; number += tw_size()) {
        char name[32];
        switch (number) {
        case SYS_exit: case SYS_exit_group: case SYS_rt_sigreturn: case SYS_pause: case SYS_select: case SYS_pselect6: case SYS_ppoll:
        case SYS_rt_sigsuspend: case SYS_time: case SYS_times: case SYS_close: case 335 ... 423:
            continue;
        }
        if (CAN_FORK && (number == SYS_fork || number == SYS_vfork || number == SYS_clone)) continue;
        sprintf(name, "call %ld", number);
        show(name, syscall(number, 0L, 0L, 0L, 0L, 0L, 0L));
    }
}

int main(int argc, char **argv, char **env) {
    if (tw_size() < 2) return puts("this makes every system call, so run it only as a job, with several ranks"), 1;
    setvbuf(stdout, 0, _IOLBF, 0);
    printf("arguments at %p\n", (void *)argv);
    while (*env) puts(*env++);
    for (Elf64_auxv_t *it = (void *)(env + 1); it->a_type; it++) printf("auxiliary %lu = %lx\n", it->a_type, it->a_un.a_val);
    for (int pass = 0; pass < 3; pass++) {
        if (pass == 1 && argc > 1) tw_checkpoint();
        if (pass == 2) barrier();
        files(), memory(), process(), sweep();
    }
}
