/* odd-processes WAY: does something less usual with processes, shared memory or signals, and prints what it saw. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fenv.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define WAY(name) if (!strcmp(argv[1], name))
#define SHOW(it) (errno = 0, shown = (long)(it), dprintf(1, "%s = %ld (%d)\n", #it, shown, shown == -1 ? errno : 0))

static long shown;
static sem_t posted;
static volatile int rung;
static void ring(int number) { rung++, sem_post(&posted); }
static char *map(size_t bytes, int protection, int flags, int file, off_t at) { return mmap(0, bytes, protection, flags | (file < 0) * MAP_ANONYMOUS, file, at); }
static int reap(void) { int status; return wait(&status) < 0 ? -1 : status & ~0x80; }
static int deep(int depth) { volatile char frame[4096]; return frame[0] = 1, depth ? deep(depth - 1) + frame[0] : 0; }
static void *forker(void *unused) { if (!fork()) _exit(deep(100)); return (void *)(long)reap(); }
static void *locker(void *mutex) { return pthread_mutex_lock(mutex), pause(), NULL; }
static void *outliver(void *unused) { return usleep(10000), exit(4), NULL; }

int main(int argc, char **argv) {
    int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), ends[2];
    volatile char *one, *two;
    char byte = 0;
    pthread_t thread;
    void *result;
    if (pipe(ends) || ftruncate(file, 4096)) return 1;
    sem_init(&posted, 0, 0);
    WAY("wipe-on-fork") { one = map(4096, 3, MAP_PRIVATE, -1, 0), *one = 5; int wipes = !madvise((void *)one, 4096, MADV_WIPEONFORK); if (!fork()) _exit(wipes ? *one : 0); SHOW(reap()); }
    WAY("shared-zero") { one = map(4096, 3, MAP_SHARED, open("/dev/zero", O_RDWR), 0); if (!fork()) _exit(*one = 5); reap(), SHOW(*one); }
    WAY("larger-view") { one = map(4096, 1, MAP_SHARED, file, 0); SHOW(ftruncate(file, 8 << 20)); two = map(8 << 20, 1, MAP_SHARED, file, 0); SHOW(pwrite(file, "x", 1, 0)), SHOW(*one), SHOW(*two); }
    WAY("larger-writable-view") { one = map(4096, 3, MAP_SHARED, file, 0); SHOW(ftruncate(file, 8 << 20)); two = map(8 << 20, 3, MAP_SHARED, file, 0); SHOW(two == MAP_FAILED); }
    WAY("fixed-view") { one = mmap(map(1 << 20, 0, MAP_PRIVATE, -1, 0), 4096, 1, MAP_SHARED | MAP_FIXED, file, 0); SHOW(pwrite(file, "x", 1, 0)), SHOW(*one); }
    WAY("truncated-view") { one = map(4096, 3, MAP_SHARED, file, 0), one[9] = 5; SHOW(ftruncate(file, 0) + ftruncate(file, 4096)), SHOW(one[9]); one[9] = 6; SHOW(pread(file, &byte, 1, 9) + byte); }
    WAY("store-past-the-end") { SHOW(ftruncate(file, 10)); one = map(4096, 3, MAP_SHARED, file, 0), one[100] = 5; munmap((void *)one, 4096); SHOW(ftruncate(file, 5) + ftruncate(file, 4096)), SHOW(pread(file, &byte, 1, 100) + byte); }
    WAY("shared-dontneed") { one = map(4096, 3, MAP_SHARED, -1, 0), *one = 5; SHOW(madvise((void *)one, 4096, MADV_DONTNEED)), SHOW(*one); }
    WAY("shared-later") { one = map(4096, 0, MAP_SHARED, -1, 0); SHOW(mprotect((void *)one, 4096, 3)); if (!fork()) _exit(*one = 5); reap(), SHOW(*one); }
    WAY("write-own-view") { one = map(4096, 3, MAP_SHARED, file, 0), *one = 5; SHOW(pwrite(file, (void *)one, 4096, 1 << 20)), SHOW(pread(file, (void *)one + 9, 1, 1 << 20)), SHOW(one[9]); }
    WAY("spin-on-shared") { one = map(4096, 3, MAP_SHARED, -1, 0); int is_child = !fork(); for (int turn = is_child; turn < 20; turn += 2) { while (*one != turn) continue; ++*one; } if (is_child) _exit(0); SHOW(reap()); }
    WAY("overflow") { if (!fork()) _exit(deep(1 << 30)); SHOW(reap()); }
    WAY("segfault") { if (!fork()) *(volatile int *)0 = 1; SHOW(reap()); if (!fork()) __builtin_trap(); SHOW(reap()); if (!fork()) abort(); SHOW(reap()); }
    WAY("deep-child") { if (!fork()) usleep(1000), _exit(deep(1500) == 1500); usleep(500), SHOW(deep(300)), SHOW(reap()), SHOW(deep(1800)); }
    WAY("fork-in-pthread") { pthread_create(&thread, 0, forker, 0), pthread_join(thread, &result), SHOW(result); }
    WAY("main-exits-first") { if (!fork()) pthread_create(&thread, 0, outliver, 0), pthread_exit(0); SHOW(reap()); }
    WAY("kill-busy-child") { int child = fork(); if (!child) for (;;) rung += rand(); usleep(1000), kill(child, SIGKILL), SHOW(reap()); }
    WAY("robust") {
        pthread_mutex_t *mutex = (void *)map(4096, 3, MAP_SHARED, -1, 0);
        pthread_mutexattr_t how;
        pthread_mutexattr_init(&how), pthread_mutexattr_setpshared(&how, 1), pthread_mutexattr_setrobust(&how, 1), pthread_mutex_init(mutex, &how);
        if (!fork()) pthread_create(&thread, 0, locker, mutex), usleep(100000), _exit(0);
        reap(), SHOW(pthread_mutex_trylock(mutex));
    }
    WAY("handler-posts") { signal(SIGALRM, ring), ualarm(10000, 0); while (sem_wait(&posted)) continue; SHOW(rung); }
    WAY("interrupted-sem") { sem_t never; sem_init(&never, 0, 0), sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, 0), ualarm(100000, 0), SHOW(sem_wait(&never)); }
    WAY("interrupted-flock") { flock(file, LOCK_EX), sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, 0), ualarm(100000, 0), SHOW(flock(open("data", O_RDWR), LOCK_EX)); }
    WAY("parent-death") { if (!fork()) { if (!fork()) prctl(PR_SET_PDEATHSIG, SIGKILL) ? _exit(0) : (void)pause(); usleep(100000), _exit(0); } close(ends[1]), SHOW(read(ends[0], &byte, 1)); }
    WAY("cpu-limit") { if (!fork()) { signal(SIGXFSZ, SIG_IGN); _exit(clock() > 100000); } SHOW(reap()); }
    WAY("rounding") { fesetround(FE_UPWARD); if (!fork()) _exit(fegetround() == FE_UPWARD && !fesetround(FE_DOWNWARD)); signal(SIGUSR1, ring), raise(SIGUSR1), SHOW(reap()), SHOW(fegetround()); }
    WAY("alarm-over-exec") { if (!fork()) ualarm(200000, 0), execl("/proc/self/exe", argv[0], "pause", NULL); SHOW(reap()); }
    WAY("pause") pause();
    WAY("exec-with-a-child") { if (!fork()) usleep(100000), _exit(deep(9)); execl("/proc/self/exe", argv[0], "reap", NULL); }
    WAY("reap") SHOW(reap());
    WAY("many") { int good = 0; for (int nth = 0; nth < 3000; nth++) { if (!fork()) { if (!fork()) _exit(0); if (nth % 2) execl("/proc/self/exe", argv[0], "none", NULL); _exit(0); } good += !reap(); } SHOW(good); }
    WAY("code") { unsigned char *code = (void *)map(4096, 3, MAP_PRIVATE, -1, 0); memcpy(code, "\xb8\1\0\0\0\xc3", 6), mprotect(code, 4096, 5); if (!fork()) mprotect(code, 4096, 7), code[1] = 2, usleep(1000), _exit(((int (*)(void))code)()); SHOW(((int (*)(void))code)()), SHOW(reap()); }
    WAY("patched-constant") { static const volatile char constant[8192] __attribute__((aligned(4096), section(".rodata"))) = {1}; if (!fork()) { if (!mprotect((void *)constant, 4096, 3)) *(char *)constant = 2; usleep(1000), _exit(*constant); } SHOW(*constant), SHOW(reap()), SHOW(*constant); }
    WAY("both-grow") { int is_child = !fork(), sum = 0; char *kept[2000]; for (int nth = 0; nth < 2000; nth++) { kept[nth] = memset(malloc(9000 << is_child), is_child + 1, 9000); if (nth % 100 == 0) usleep(100); } for (int nth = 2000; nth--;) { sum += kept[nth][8999], free(kept[nth]); if (nth % 100 == 0) usleep(100); } if (is_child) _exit(sum != 4000); SHOW(sum), SHOW(reap()); }
    WAY("both-load") { int is_child = !fork(); void *library = dlopen(is_child ? "libm.so.6" : "libc.so.6", RTLD_NOW); usleep(1000); if (is_child) _exit(0); SHOW(reap()), (void)library; }
}
