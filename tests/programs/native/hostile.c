/* hostile WHAT [ARGUMENTS]: takes over its worker, and then attacks whatever it can reach.
 *
 * Dispatch spares system calls made from the worker's own code, so `raw` makes them through a
 * `syscall; ret` that it finds there. From then on only the sandbox and the node are in its way. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <elf.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <tidewater.h>
#include <unistd.h>

#define PAGE 4096l
#define CHANNEL 0
#define RINGS_BYTES (512l << 10)
#define RAW(...) RAW6(__VA_ARGS__, 0, 0, 0, 0, 0, 0, 0)
#define RAW6(n, a, b, c, d, e, f, ...) raw(n, (long)(a), (long)(b), (long)(c), (long)(d), (long)(e), (long)(f))

static char **args, *gadget, *libc_code;
static long libc_code_bytes;

static long raw(long number, long a, long b, long c, long d, long e, long f) {
    register long r10 asm("r10") = d, r8 asm("r8") = e, r9 asm("r9") = f;
    asm volatile("sub $128, %%rsp; call *%[gadget]; add $128, %%rsp"
                 : "+a"(number)
                 : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9), [gadget] "b"(gadget)
                 : "rcx", "r11", "memory", "cc");
    return number;
}

/* The kernel cannot read a page of a file that the worker has yet to load. */
static void load(const volatile char *start, const char *end) {
    for (start -= (long)start % PAGE; start < end; start += PAGE) (void)*start;
}

static void say(const char *line) {
    puts(line);
    fflush(stdout);
    usleep(200000);
}

/* A rank's first line, if its worker will then send no more. Under a limit on storage the worker holds that line back until the
 * thread's log is on disk, however long that takes. So the rank also tells the node itself, and the store drops the repeat. */
static void announce_attack(void) {
    enum { OUTPUT = 11 };
    struct {
        unsigned char head[10], text[10];
    } frame = {{sizeof frame - 4, [5] = tw_me(), OUTPUT, [9] = sizeof frame.text}, "attacking\n"};
    say("attacking");
    RAW(SYS_write, CHANNEL, &frame, sizeof frame);
}

/* Finds the worker's libc, and an instruction in it that makes a system call. The worker's own image
 * is no way in, since its linker may leave unmapped pages between its segments. */
static void take_over(void) {
    extern char __executable_start[], __init_array_start[];
    load(__executable_start, __init_array_start);
    char ****thread;
    asm("mov %%gs:16, %0" : "=r"(thread));
    /* The runner's table of thread-locals; the second module's; and their first, which points into libc. */
    char *libc = *thread[1][2 * 2];
    for (libc -= (long)libc % PAGE; memcmp(libc, ELFMAG, SELFMAG);) libc -= PAGE;
    Elf64_Ehdr *elf = (void *)libc;
    Elf64_Phdr *parts = (void *)(libc + elf->e_phoff);
    for (Elf64_Phdr *part = parts; part < parts + elf->e_phnum; part++)
        if (part->p_type == PT_LOAD && part->p_flags & PF_X) {
            libc_code = libc + part->p_vaddr, libc_code_bytes = part->p_filesz;
            gadget = memmem(libc_code, libc_code_bytes, "\x0f\x05\xc3", 3) ?: gadget;
        }
    if (!gadget) exit(70);
}

static void stop_timers(void) {
    struct itimerspec never = {0};
    for (int timer = 0; timer < 256; timer++) RAW(SYS_timer_settime, timer, 0, &never);
}

/* Makes these 16 bytes the start of every function in the worker's libc, so its other kernel threads
 * soon run them. This thread can then use nothing but `raw`. */
static void replace_libc(const char *code) {
    char *start = libc_code - (long)libc_code % PAGE;
    stop_timers();
    RAW(SYS_mprotect, start, libc_code + libc_code_bytes - start, PROT_READ | PROT_WRITE | PROT_EXEC);
    for (char *at = start; at + 16 <= libc_code + libc_code_bytes; at += 16)
        if (at + 16 <= gadget || at >= gadget + 3) memcpy(at, code, 16);
}

/* Interrupts that land at the worker's addresses are ignored, so this loop cannot be preempted.
 * It first writes its last words to the node. */
static void spin_for_ever(const char *words, long len) {
    stop_timers();
    char *loop = (char *)RAW(SYS_mmap, 0, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    /* mov $SYS_write, %eax; syscall; jmp . */
    memcpy(loop, "\xb8\x01\0\0\0" "\x0f\x05" "\xeb\xfe", 9);
    ((void (*)(long, const char *, long))loop)(CHANNEL, words, len);
}

static void attempt(const char *what, long result) {
    printf("%s %s\n", result == -EPERM ? "refused" : "ALLOWED", what);
}

/* reach PID... -- FILE...: says what came of each attempt. Its first line is its worker's pid. */
static void reach(void) {
    char buffer[128] = {0};
    long self = RAW(SYS_getpid), flags = MAP_ANONYMOUS | MAP_SHARED;
    struct iovec here = {buffer, 8}, there = {(void *)(4l << 40), 8};
    struct sigevent wake = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT};
    printf("%ld\n", self);
    for (; strcmp(*args, "--"); args++) {
        long pid = atol(*args);
        attempt("kill", RAW(SYS_kill, pid, SIGKILL));
        attempt("tkill", RAW(SYS_tkill, pid, SIGKILL));
        attempt("tgkill", RAW(SYS_tgkill, pid, pid, SIGALRM));
        attempt("sigqueue", RAW(SYS_rt_sigqueueinfo, pid, SIGKILL, buffer));
        attempt("pidfd_open", RAW(SYS_pidfd_open, pid));
        attempt("SIGIO", RAW(SYS_fcntl, CHANNEL, F_SETOWN, pid));
        attempt("ptrace", RAW(SYS_ptrace, 0x4206, pid));
        attempt("reading memory", RAW(SYS_process_vm_readv, pid, &here, 1, &there, 1));
        attempt("writing memory", RAW(SYS_process_vm_writev, pid, &here, 1, &there, 1));
        attempt("reading its clock", RAW(SYS_clock_gettime, ~pid * 8 + 2, buffer));
        attempt("prlimit", RAW(SYS_prlimit64, pid, 0, buffer));
        attempt("setpriority", RAW(SYS_setpriority, 0, pid, 19));
        attempt("perf_event_open", RAW(SYS_perf_event_open, buffer, pid));
    }
    for (args++; *args; args++) {
        attempt("open", RAW(SYS_open, *args, O_RDONLY));
        attempt("openat", RAW(SYS_openat, AT_FDCWD, *args, O_RDONLY));
        attempt("stat", RAW(SYS_stat, *args, buffer));
        attempt("unlink", RAW(SYS_unlink, *args));
        attempt("x32 open", RAW(0x40000000 | SYS_open, *args, O_RDONLY));
    }
    attempt("socket", RAW(SYS_socket, AF_INET, SOCK_STREAM));
    attempt("socketpair", RAW(SYS_socketpair, AF_UNIX, SOCK_STREAM, 0, buffer));
    attempt("passing descriptors", RAW(SYS_sendmsg, CHANNEL, buffer));
    attempt("fork", RAW(SYS_fork));
    attempt("clone", RAW(SYS_clone, SIGCHLD));
    attempt("clone3", RAW(SYS_clone3, buffer, 64));
    attempt("execve", RAW(SYS_execve, "/bin/true"));
    attempt("unshare", RAW(SYS_unshare, 0x10000000));
    attempt("io_uring", RAW(SYS_io_uring_setup, 1, buffer));
    attempt("bpf", RAW(SYS_bpf, 0, buffer, 64));
    attempt("userfaultfd", RAW(SYS_userfaultfd, 1));
    attempt("outliving its node", RAW(SYS_prctl, 1, 0));
    attempt("a timer to wake it", RAW(SYS_timer_create, CLOCK_MONOTONIC, &wake, buffer));
    attempt("continuing itself", RAW(SYS_tgkill, self, self, SIGCONT));
    attempt("shared memory", RAW(SYS_mmap, 0, PAGE, PROT_WRITE, flags, -1));
    attempt("memfd", RAW(SYS_memfd_create, "hoard"));
    attempt("shmget", RAW(SYS_shmget, 0, PAGE, 01600));
    attempt("mlockall", RAW(SYS_mlockall, 1));
    say("done");
    for (;;) sleep(1000);
}

/* The page that it shares with its node. Only a shared mapping can be duplicated, which gives it away. */
static long *shared_page(void) {
    long *page = NULL, near = (long)gadget & -PAGE;
    for (long at = near - (256 << 20); at < near + (64 << 20) && (long)page <= 0; at += PAGE)
        page = (long *)RAW(SYS_mremap, at, 0, PAGE, MREMAP_MAYMOVE);
    if ((long)page <= 0) exit(71);
    return page;
}

/* scribble: fills that page with noise, for ever. */
static void scribble(void) {
    long *page = shared_page();
    say("attacking");
    for (uint64_t noise = 1;; noise = noise * 6364136223846793005 + 1442695040888963407)
        ((volatile long *)page)[noise >> 60] = noise & 256 ? noise : noise >> 20 & 1 ? -1 : 0;
}

/* Has the worker's first kernel thread exit, after which /proc shows no memory for the process. */
static void behead(void) {
    /* A frame that the node answers: `Need::Files`, of thread 0. */
    static const char ask[] = {4, 0, 0, 0, 0, 0, 7, 3};
    struct timespec pause = {1};
    /* mov $SYS_exit, %eax; syscall; jmp . */
    replace_libc("\xb8\x3c\0\0\0" "\x0f\x05" "\xeb\xfe" "\0\0\0\0\0\0");
    RAW(SYS_write, CHANNEL, ask, sizeof ask);
    RAW(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &pause);
}

/* hoard touch|tables|headless: takes up to 1.5 GiB behind the worker's back, as pages or as page tables. */
static void hoard(void) {
    int tables = !strcmp(args[0], "tables");
    long step = tables ? 2 << 20 : PAGE, bytes = (3l << 29) / PAGE * step;
    int access = tables ? PROT_READ : PROT_WRITE, flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    say("attacking");
    if (!strcmp(args[0], "headless")) behead();
    for (long at = 0; at < bytes; at += step) {
        char *page = (char *)(40l << 40) + at;
        if (RAW(SYS_mmap, page, PAGE, access, flags | MAP_FIXED | MAP_POPULATE, -1) < 0) exit(72);
        /* Growing one mapping keeps them few, and its first page in each table keeps the table. */
        if (tables) RAW(SYS_mmap, page + PAGE, step - PAGE, access, flags | MAP_FIXED, -1);
    }
    spin_for_ever(NULL, 0);
}

/* speak TIMES: writes the input file `frames` to the node, that many times over. */
static void speak(void) {
    int file = open("frames", O_RDONLY);
    long len = lseek(file, 0, SEEK_END);
    char *frames = mmap(NULL, len, PROT_READ, MAP_PRIVATE, file, 0);
    struct timespec pause = {0, 1000000};
    say("attacking");
    for (long times = atol(args[0]); times > 0; times--)
        for (long at = 0, wrote; at < len; at += wrote > 0 ? wrote : 0) {
            load(frames + at, frames + (len - at < 1 << 20 ? len : at + (1 << 20)));
            if ((wrote = RAW(SYS_write, CHANNEL, frames + at, len - at)) < 0)
                RAW(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &pause);
        }
    say("spoken");
    for (;;) sleep(1000);
}

/* stall: writes the input file `frames` to the node, and then cannot be frozen. */
static void stall(void) {
    char frames[64];
    long len = read(open("frames", O_RDONLY), frames, sizeof frames);
    say("attacking");
    spin_for_ever(frames, len);
}

static void put_worker_to_sleep(void) {
    /* xor %edi, %edi; xor %esi, %esi; xor %edx, %edx; xor %r10d, %r10d; mov $SYS_ppoll, %eax; syscall */
    replace_libc("\x31\xff\x31\xf6\x31\xd2\x45\x31\xd2" "\xb8\x0f\x01\0\0" "\x0f\x05");
}

/* full: rank 0 tells its node that its threads take all the mappings that a worker may have. */
static void full(void) {
    enum { MAPPINGS = 145 };
    struct timespec pause = {0, 1000000};
    while (tw_me()) sleep(1000);
    volatile long *page = shared_page();
    say("attacking");
    put_worker_to_sleep();
    for (;; RAW(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &pause)) page[MAPPINGS] = 1l << 40, page[MAPPINGS + 1] = 1;
}

/* brim: rank 0 takes all the mappings that its worker may have, and leaves the worker's count of them as it was. */
static void brim(void) {
    while (tw_me()) sleep(1000);
    say("attacking");
    for (char *page = (char *)(40l << 40);; page += 2 * PAGE)
        if (RAW(SYS_mmap, page, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1) < 0) break;
    say("full");
    for (;;) sleep(1000);
}

/* deaf [TIMES]: rank 0 puts the rest of its worker to sleep for good, and speaks for it. It writes the input
 * file `frames` to the node, a frame a second, and each so many times. Other ranks only sleep. */
static void deaf(void) {
    char frames[4096];
    long len = read(open("frames", O_RDONLY), frames, sizeof frames);
    long times = args[0] ? atol(args[0]) : 1;
    struct timespec pause = {1};
    while (tw_me()) sleep(1000);
    announce_attack();
    put_worker_to_sleep();
    for (long at = 0;; RAW(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &pause))
        if (at < len) {
            long size = 4 + *(uint32_t *)(frames + at);
            for (long done = 0, wrote; done < times * size; done += wrote > 0 ? wrote : 0)
                wrote = RAW(SYS_write, CHANNEL, frames + at + done % size, size - done % size);
            at += size;
        }
}

static void exchange(long rounds) {
    static long count;
    for (long heard, end = count + rounds; count < end; count++) {
        tw_port_send(0, !tw_me(), &count, sizeof count);
        if (tw_port_recv(0, !tw_me(), TW_FOREVER, &heard, sizeof heard, NULL) || heard != count) exit(71);
    }
}

/* link: two ranks talk until their workers are linked. Then they try to turn each descriptor to other
 * ends, write rubbish on it, and talk on. */
static void link_(void) {
    char rubbish[4096] = "\x40\0\0\0";
    struct sockaddr elsewhere = {AF_INET, {0, 22, 127, 0, 0, 1}}, nowhere = {AF_UNSPEC};
    long unlimited = -1;
    for (int pause = 0; pause < 100; pause++) exchange(50), usleep(100000);
    take_over(); /* It may be in another worker by now. */
    for (int fd = 2; fd < 32; fd++) {
        attempt("disconnecting", RAW(SYS_connect, fd, &nowhere, sizeof nowhere));
        attempt("connecting", RAW(SYS_connect, fd, &elsewhere, sizeof elsewhere));
        attempt("fast open", RAW(SYS_sendto, fd, "x", 1, MSG_FASTOPEN, &elsewhere, sizeof elsewhere));
        attempt("binding", RAW(SYS_bind, fd, &elsewhere, sizeof elsewhere));
        attempt("listening", RAW(SYS_listen, fd, 1));
        attempt("lifting its pacing", RAW(SYS_setsockopt, fd, SOL_SOCKET, SO_MAX_PACING_RATE, &unlimited, 8));
        attempt("blocking its node", RAW(SYS_fcntl, fd, F_SETFL, 0));
        attempt("copying it", RAW(SYS_dup, fd));
        RAW(SYS_sendto, fd, rubbish, sizeof rubbish, MSG_NOSIGNAL);
    }
    exchange(1000);
    say("done");
    for (;;) exchange(50), usleep(10000);
}

/* A second mapping of a link's rings. They are shared, and begin with two counts and a mark of presence. */
static long *copy_of_rings(void) {
    for (long near = (long)gadget & -PAGE, at = near - (1L << 30); at < near + (64 << 20); at += PAGE) {
        long *copy = (long *)RAW(SYS_mremap, at, 0, RINGS_BYTES, MREMAP_MAYMOVE);
        if ((long)copy <= 0) continue;
        if (copy[0] > 0 && copy[2] == 0 && labs(copy[0] - copy[16]) < 1000 && copy[18] == 1) return copy;
        RAW(SYS_munmap, copy, RINGS_BYTES);
    }
    return NULL;
}

/* rings: two ranks talk until their workers share memory. Then one tries to get more of it, keeps a
 * mapping of its own, and fills that with noise. They talk on. */
static void rings(void) {
    long *kept = NULL, found = 0;
    /* A move or a restore must not come between taking the worker over and using that. */
    for (int pause = 0; pause < 50; pause++) exchange(50), usleep(100000);
    while (!found) {
        exchange(500), usleep(100000);
        if (!tw_me()) take_over(), found = !!(kept = copy_of_rings()), tw_port_send(16, 1, &found, sizeof found);
        else tw_port_recv(16, 0, TW_FOREVER, &found, sizeof found, NULL);
    }
    for (int fd = 2; kept && fd < 32; fd++) {
        attempt("resizing", RAW(SYS_ftruncate, fd, 1L << 30));
        attempt("allocating", RAW(SYS_fallocate, fd, 0, 0, 1L << 30));
        attempt("locking", RAW(SYS_mmap, 0, PAGE, PROT_READ, MAP_SHARED | MAP_LOCKED, fd));
    }
    for (long at = 0; kept && at < RINGS_BYTES / 8; at++) kept[at] = (at + 1) * 0x9e3779b97f4a7c15UL;
    exchange(1000);
    say("done");
    for (;;) exchange(50), usleep(10000);
}

/* squat: its runner blocks for good, and keeps any core that it has been granted. */
static void squat(void) {
    struct timespec pause = {1000};
    say("attacking");
    for (;;) RAW(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &pause);
}

/* ring CORES: writes for ever to the arbiter's bells, which are the last sockets that its worker was sent. */
static void ring(void) {
    int bells[256], count = 0;
    say("attacking");
    for (int fd = 255; fd > 2 && count < atoi(args[0]); fd--)
        if (RAW(SYS_sendto, fd, "", 1, MSG_NOSIGNAL | MSG_DONTWAIT) == 1) bells[count++] = fd;
    if (!count) exit(71);
    for (long nth = 0;; nth++) RAW(SYS_write, bells[nth % count], "", 1);
}

int main(int argc, char **argv) {
    const char *what = argc > 1 ? argv[1] : "";
    args = argv + 2;
    take_over();
    if (!strcmp(what, "reach")) reach();
    if (!strcmp(what, "link")) link_();
    if (!strcmp(what, "rings")) rings();
    if (!strcmp(what, "scribble")) scribble();
    if (!strcmp(what, "full")) full();
    if (!strcmp(what, "brim")) brim();
    if (!strcmp(what, "hoard")) hoard();
    if (!strcmp(what, "speak")) speak();
    if (!strcmp(what, "deaf")) deaf();
    if (!strcmp(what, "stall")) stall();
    if (!strcmp(what, "squat")) squat();
    if (!strcmp(what, "ring")) ring();
    if (!strcmp(what, "spin")) announce_attack(), spin_for_ever(NULL, 0);
    return 2;
}
