/* edges WHAT [N [SEED]]: leans on one edge of the Linux that a thread sees. */

#define _GNU_SOURCE
#include "common.h"
#include <cpuid.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <immintrin.h>
#include <inttypes.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define PAGE 4096ull
#define CHECK(holds) ((holds) ? 0 : (fprintf(stderr, "line %d: %s (%m)\n", __LINE__, #holds), exit(1), 0))
#define WRITABLE (PROT_READ | PROT_WRITE)

static uint64_t count, seed = 1;

static uint64_t draw(uint64_t below) { return (seed = mix(seed)) % below; }

static void *map(void *at, uint64_t len, int protection) {
    void *start = mmap(at, len, protection, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

/* Maps, unmaps, moves, discards and protects at random, and checks one word of every page. */
static void remap(void) {
    enum { AREAS = 8, PAGES = 24, WORDS = PAGE / 8 };
    static struct { uint64_t *words, pages, known[PAGES]; int hidden; } areas[AREAS];
    for (uint64_t step = 0; step < count; step++) {
        __typeof__(&areas[0]) area = &areas[draw(AREAS)];
        uint64_t len = area->pages * PAGE, pages = 1 + draw(PAGES), page = draw(area->pages ?: 1);
        if (area->hidden) area->hidden = CHECK(mprotect(area->words, len, WRITABLE) == 0);
        for (uint64_t i = 0; i < area->pages; i++) CHECK(area->words[i * WORDS] == area->known[i]);
        switch (area->words ? draw(9) : 0) {
        case 0:
            if (area->words) CHECK(munmap(area->words, len) == 0);
            *area = (__typeof__(*area)){map(NULL, pages * PAGE, WRITABLE), pages};
            break;
        case 1:
            CHECK((area->words = mremap(area->words, len, pages * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
            memset(area->known + pages, 0, (PAGES - pages) * 8), area->pages = pages;
            break;
        case 2: area->known[page] = CHECK(madvise(area->words + page * WORDS, PAGE, MADV_DONTNEED) == 0); break;
        case 3: map(area->words + page * WORDS, PAGE, WRITABLE), area->known[page] = 0; break;
        case 4: area->hidden = !CHECK(mprotect(area->words, len, PROT_NONE) == 0); break;
        default:
            for (; page < area->pages; page++) area->words[page * WORDS] = area->known[page] = draw(-1);
        }
        for (volatile int spin = draw(4000); spin > 0; spin--) {}
    }
    puts("intact");
}

#define EACH(m) m(0) m(1) m(2) m(3) m(4) m(5) m(6) m(7) m(8) m(9) m(10) m(11) m(12) m(13) m(14) m(15)
#define EACH_HIGH(m) m(16) m(17) m(18) m(19) m(20) m(21) m(22) m(23) m(24) m(25) m(26) m(27) m(28) m(29) m(30) m(31)
#define LOAD_Z(n) "vmovdqu64 " #n "*64(%1), %%zmm" #n ";"
#define SAVE_Z(n) "vmovdqu64 %%zmm" #n ", " #n "*64(%2);"
#define LOAD_X(n) "movdqu " #n "*16(%1), %%xmm" #n ";"
#define SAVE_X(n) "movdqu %%xmm" #n ", " #n "*16(%2);"
#define CLOBBER(n) , "xmm" #n
/* The direction flag is set too, and must come back set. */
#define SPIN "fildq (%1); std; 1: dec %0; jnz 1b; lea 2056(%2), %%rdi; stosq; cld; fistpq (%%rdi);"

/* Fills every vector register, spins, and checks them. */
static void vectors(void) {
    static uint64_t in[260], out[260];
    int wide = __builtin_cpu_supports("avx512bw");
    for (uint64_t round = 0; round < count; round++) {
        uint64_t spins = 1000000;
        for (int i = 0; i < 260; i++) in[i] = draw(-1);
        if (wide)
            asm volatile(EACH(LOAD_Z) EACH_HIGH(LOAD_Z) "kmovq 8(%1), %%k5;" SPIN
                         EACH(SAVE_Z) EACH_HIGH(SAVE_Z) "kmovq %%k5, 2064(%2); vzeroupper"
                         : "+&r"(spins) : "r"(in), "r"(out) : "memory", "rdi" EACH(CLOBBER));
        else
            asm volatile(EACH(LOAD_X) SPIN EACH(SAVE_X) : "+&r"(spins) : "r"(in), "r"(out) : "memory", "rdi" EACH(CLOBBER));
        CHECK(memcmp(in, out, wide ? 2048 : 256) == 0 && out[256] == in[0] && (!wide || out[258] == in[1]));
    }
    puts("intact");
}

static void features(void) {
    unsigned a, b, c, d;
    __cpuid(1, a, b, c, d);
    printf("sse4.2 %d avx2 %d avx512 %d rdrand %d\n", !!__builtin_cpu_supports("sse4.2"),
           !!__builtin_cpu_supports("avx2"), !!__builtin_cpu_supports("avx512f"), !!(c & bit_RDRND));
}

/* Run where data/numbers is an input. Prints the same as it does natively. */
static void files(void) {
    char text[64] = "";
    struct stat info;
    int in = open("./data/../data/numbers", O_RDONLY), copy = dup(in);
    CHECK(fstat(in, &info) == 0 && S_ISREG(info.st_mode) && lseek(in, 10, SEEK_SET) == 10);
    CHECK(read(copy, text, 5) == 5 && read(in, text + 5, 5) == 5 && pread(in, text + 10, 9, info.st_size - 3) == 3);
    char *shared = mmap(NULL, info.st_size - PAGE, PROT_READ, MAP_SHARED, in, PAGE);
    char *own = mmap(NULL, info.st_size, WRITABLE, MAP_PRIVATE, in, 0);
    own[PAGE] = '!';
    CHECK(open("data/none", O_RDONLY) < 0 && errno == ENOENT && open("data", O_WRONLY) < 0 && errno == EISDIR);
    CHECK(mkdir("out", 0777) == 0 && mkdir("out", 0777) < 0 && open("nowhere/x", O_CREAT, 0666) < 0);
    FILE *draft = fopen("out/draft", "w+"), *scratch = tmpfile();
    for (uint64_t i = 0; i < count; i++) fprintf(draft, "%" PRIu64 "\n", i), fputc(i, scratch);
    CHECK(fflush(draft) == 0 && ftruncate(fileno(draft), 5000) == 0 && pwrite(fileno(draft), "end", 3, 90000) == 3);
    CHECK(fclose(draft) == 0 && rename("out/draft", "out/result") == 0 && access("out/draft", F_OK) < 0);
    int log = open("log", O_CREAT | O_APPEND | O_WRONLY, 0666), gone = open("gone", O_CREAT | O_RDWR, 0666);
    CHECK(writev(log, (struct iovec[]){{"a", 1}, {"bc", 2}}, 2) == 3 && lseek(log, 0, SEEK_SET) == 0 && write(log, "d", 1) == 1);
    CHECK(unlink("gone") == 0 && write(gone, "x", 1) == 1 && pread(gone, text + 13, 9, 0) == 1 && rmdir("out") < 0);
    rewind(scratch);
    for (uint64_t i = 0; i < count; i++) CHECK(fgetc(scratch) == (i & 255));
    struct dirent **names;
    for (int i = 0, found = scandir(".", &names, NULL, alphasort); i < found; i++) puts(names[i]->d_name);
    printf("%ld %s %.8s %.8s %d\n", info.st_size, text, shared, own + PAGE, getchar());
}

/* Gives up pages that Linux would read again. With N, goes on to what a mapping here cannot do. */
static void reread(void) {
    int file = fileno(tmpfile());
    CHECK(write(file, "one", 3) == 3 && pwrite(file, "two", 3, PAGE) == 3);
    char *maps[] = {mmap(NULL, PAGE, PROT_READ, MAP_SHARED, file, 0), mmap(NULL, PAGE, WRITABLE, MAP_PRIVATE, file, PAGE),
                    strcpy(mmap(NULL, PAGE, WRITABLE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), "three"),
                    strcpy(map(NULL, PAGE, WRITABLE), "gone")};
    CHECK(mprotect(maps[1], PAGE, PROT_READ) == 0);
    for (int i = 0; i < 4; i++) CHECK(madvise(maps[i], PAGE, MADV_DONTNEED) == 0), printf("[%s]", maps[i]);
    if (count) CHECK(mremap(maps[0], PAGE, 2 * PAGE, MREMAP_MAYMOVE) == MAP_FAILED && pwrite(file, "new", 3, PAGE) == 3 && *maps[1] == 'n');
}

static void pointers(void) {
    char *hidden = map(NULL, 3 * PAGE, WRITABLE), *freed = hidden + 2 * PAGE;
    CHECK(mprotect(hidden + PAGE, PAGE, PROT_NONE) == 0 && munmap(freed, PAGE) == 0);
    char *bad[] = {(char *)8, hidden + PAGE - 1, freed, (char *)-8, (char *)(1ull << 36), (char *)0x7ffffffde000, (char *)pointers};
    int zero = open("/dev/zero", O_RDONLY);
    for (size_t i = 0; i < sizeof bad / sizeof *bad; i++) {
        CHECK(syscall(SYS_read, zero, bad[i], 16) < 0 && errno == EFAULT);
        CHECK(syscall(SYS_clock_gettime, 0, bad[i]) < 0 && errno == EFAULT);
        CHECK(bad[i] == (char *)pointers || (syscall(SYS_write, 1, bad[i], 16) < 0 && errno == EFAULT));
    }
    puts("unharmed");
}

/* An OS thread that this starts has a stack of nonsense, so it exits without touching that. */
static void clone_and_exit(const uint64_t *args) {
    register uint64_t r10 asm("r10") = args[3], r8 asm("r8") = args[4];
    long call = SYS_clone;
    asm volatile("syscall; test %%rax, %%rax; jnz 1f; mov %[end], %%eax; syscall; 1:" : "+a"(call)
                 : "D"(args[0]), "S"(args[1]), "d"(args[2]), "r"(r10), "r"(r8), [end] "i"(SYS_exit) : "rcx", "r11", "memory");
}

/* Whether a resource and an address set a hard limit on CPU time that would rightly kill the program. */
static int is_deadly_limit(const uint64_t *args) {
    if ((int)args[0] != RLIMIT_CPU || !args[1]) return 0;
    /* Blocking signals tells harmlessly whether a word can be read. */
    for (int at = 0; at < 16; at += 8)
        if (syscall(SYS_rt_sigprocmask, SIG_BLOCK, args[1] + at, NULL, 8)) return 0;
    struct rlimit limit;
    memcpy(&limit, (void *)args[1], sizeof limit);
    return limit.rlim_cur <= limit.rlim_max && limit.rlim_max < 3600;
}

/* Makes calls at random, with arguments that are often nearly right. */
static void fuzz(void) {
    static const int spared[] = {SYS_exit, SYS_exit_group, SYS_kill, SYS_tkill, SYS_tgkill, SYS_arch_prctl, SYS_brk,
        SYS_pause, SYS_rt_sigsuspend, SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6, SYS_futex, SYS_nanosleep, SYS_clock_nanosleep,
        SYS_rt_sigreturn, SYS_vfork};
    static const int favoured[] = {SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_open, SYS_write, SYS_read,
        SYS_pwrite64, SYS_ftruncate, SYS_lseek, SYS_rename, SYS_unlink, SYS_mkdir, SYS_dup2, SYS_close, SYS_getdents64};
    static const struct timespec no_time;
    /* Far from anything that this program needs, and fenced by lengths that are small or absurd. */
    uint64_t arena = (uint64_t)map(NULL, 16 << 20, WRITABLE) + (8 << 20);
    const uint64_t values[] = {0, 1, 2, 3, 4, 5, 0x22, 0x32, 0x42, 0x242, PAGE, 3 * PAGE, -1, -100, 1ull << 63, -PAGE,
        arena, arena + PAGE, arena + 1, 1ull << 47, (uint64_t)"a", (uint64_t)"a/b", (uint64_t)".", (uint64_t)"/dev/zero"};
    for (seed += rank(); count; count--) {
        uint64_t call = draw(2) ? draw(460) : favoured[draw(sizeof favoured / sizeof *favoured)], args[6];
        for (size_t i = 0; i < sizeof spared / sizeof *spared; i++) call = call == spared[i] ? SYS_getpid : call;
        for (int i = 0; i < 6; i++) args[i] = values[draw(sizeof values / sizeof *values)];
        /* An address taken as a length would reach this program's own memory. */
        int ranged = call == SYS_mmap || call == SYS_munmap || call == SYS_mprotect || call == SYS_madvise;
        if (ranged && args[1] >> 40 && !(args[1] >> 47)) continue;
        /* It would rightly wait for ever. */
        if (call == SYS_rt_sigtimedwait) args[2] = (uint64_t)&no_time;
        if (call == SYS_epoll_wait || call == SYS_epoll_pwait) args[3] = 0;
        if (call == SYS_epoll_pwait2) args[3] = (uint64_t)&no_time;
        if (call == SYS_creat) call = SYS_open, args[1] = O_CREAT | O_WRONLY | O_TRUNC;
        if (call == SYS_open || call == SYS_openat) args[1 + (call == SYS_openat)] |= O_NONBLOCK;
        if (call == SYS_flock) args[1] |= LOCK_NB;
        if ((call == SYS_setrlimit || call == SYS_prlimit64) && is_deadly_limit(args + (call == SYS_prlimit64))) continue;
        fcntl(args[0], F_SETFL, fcntl(args[0], F_GETFL) | O_NONBLOCK);
        /* A child's end may send any signal. */
        syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(uint64_t){-1}, NULL, 8);
        if (call == SYS_fork) call = SYS_clone, args[0] = SIGCHLD;
        if (call == SYS_clone && ((args[0] & 0xff) == SIGKILL || (args[0] & 0xff) == SIGSTOP)) continue;
        if (call == SYS_clone) clone_and_exit(args);
        else syscall(call, args[0], args[1], args[2], args[3], args[4], args[5]);
    }
    _exit(0);
}

/* Prints a chain of all that could differ between two runs, and keeps it in a heap that comes and goes. */
static void chain(void) {
    uint64_t state = 0;
    for (uint64_t step = 0; step < count; step++) {
        struct timespec now, used;
        uint64_t noise, bytes = 1ull << (12 + state % 17);
        volatile uint64_t *heap = map(NULL, bytes, WRITABLE);
        clock_gettime(CLOCK_MONOTONIC, &now), clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
        CHECK(getrandom(&noise, 8, 0) == 8);
        heap[noise % bytes / 8] = mix(state ^ now.tv_nsec ^ used.tv_nsec ^ noise ^ (uint64_t)heap);
        usleep(200);
        dprintf(1, "%" PRIx64 " %" PRIx64 "\n", state, heap[noise % bytes / 8]);
        state = heap[noise % bytes / 8], munmap((void *)heap, bytes);
    }
}

/* Counts for ever, in a page that is found by the address that it prints. */
static void tally(void) {
    volatile uint64_t *turns = map(NULL, PAGE, WRITABLE);
    printf("%" PRIu64 "\n", (uint64_t)turns), fflush(stdout);
    for (;;) ++*turns;
}

static void deep(void) {
    volatile char frame[count << 20];
    CHECK(read(open("/dev/zero", O_RDONLY), (char *)frame, sizeof frame) == sizeof frame);
}

static volatile uint64_t gadget;

/* Makes a real system call, by way of a `syscall; ret` in the worker's own code. */
static long raw(long number, long a, long b, long c, long d) {
    register long r10 asm("r10") = d, r8 asm("r8") = -1, r9 asm("r9") = 0;
    asm volatile("sub $128, %%rsp; call *%[gadget]; add $128, %%rsp" : "+a"(number)
                 : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9), [gadget] "b"(gadget) : "rcx", "r11", "memory");
    return number;
}

/* Takes over its worker, as a hostile tenant would: GS leads to the worker's code.
 * Prints the worker's pid, and what the kernel says to each thing that it then tries. */
static void breakout(void) {
    uint64_t gate;
    asm("mov %%gs:0, %0" : "=r"(gate));
    for (gadget = gate; memcmp((void *)gadget, "\x0f\x05\xc3", 3);) gadget++;
    struct sigevent wake = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT};
    long worker = raw(SYS_getpid, 0, 0, 0, 0), timer;
    printf("%ld", worker);
    long refused[][5] = {
        {SYS_openat, AT_FDCWD, (long)"/etc/hosts"}, {SYS_socket, 2, 1}, {SYS_fork}, {SYS_execve, (long)"/bin/true"},
        {SYS_ptrace}, {SYS_kill, 1, 0}, {SYS_tgkill, 1, 1, 0}, {SYS_tgkill, worker, worker, SIGCONT},
        {SYS_timer_create, CLOCK_MONOTONIC, (long)&wake, (long)&timer}, {SYS_prctl, 1, 0}, {SYS_fcntl, 0, F_SETSIG, SIGCONT},
        {SYS_mmap, 0, PAGE, WRITABLE, MAP_SHARED | MAP_ANONYMOUS}, {SYS_process_vm_readv, 1}, {SYS_io_uring_setup, 1},
    };
    for (size_t i = 0; i < sizeof refused / sizeof *refused; i++)
        printf(" %ld", raw(refused[i][0], refused[i][1], refused[i][2], refused[i][3], refused[i][4]));
}

static void illegal(void) { if (rank() == 0) __builtin_trap(); }
static void wild(void) { if (rank() == 0) ((void (*)(void))0x7ff000000000)(); }
static void divide(void) { if (rank() == 0) seed /= *(volatile uint64_t *)&count; }
static void guard(void) { if (rank() == 0) *(volatile char *)map(NULL, PAGE, PROT_READ) = 1; }
static void calls(void) { while (count--) syscall(SYS_getppid); }

#define MODE(name) {#name, name}
static const struct {
    const char *name;
    void (*run)(void);
} modes[] = {MODE(remap), MODE(vectors), MODE(features), MODE(files), MODE(pointers), MODE(fuzz), MODE(chain), MODE(tally),
             MODE(deep), MODE(reread), MODE(breakout), MODE(illegal), MODE(wild), MODE(divide), MODE(guard), MODE(calls)};

int main(int argc, char **argv) {
    count = argc > 2 ? strtoull(argv[2], NULL, 10) : 0;
    if (argc > 3) seed = strtoull(argv[3], NULL, 10);
    for (size_t i = 0; argc > 1 && i < sizeof modes / sizeof *modes; i++)
        if (strcmp(argv[1], modes[i].name) == 0) return modes[i].run(), 0;
    return 2;
}
