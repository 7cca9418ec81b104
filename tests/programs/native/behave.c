/* behave WHAT [ARGUMENTS]: does one simple thing, good or bad, for a test to watch.
 * The modes that go on for ever do so in order that a test never has to race them. */

#define _GNU_SOURCE
#include "common.h"
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define MIB (1ull << 20)

static char **args;

static uint64_t number(int index) { return strtoull(args[index], NULL, 10); }

static void require(int holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "%s failed: %s\n", what, strerror(errno));
    exit(1);
}

static void say(const char *line) {
    puts(line);
    fflush(stdout);
}

static void fill(uint64_t *words, uint64_t bytes) {
    for (uint64_t i = 0; i < bytes / 8; i++) words[i] = mix((uintptr_t)&words[i]);
}

static void verify(const volatile uint64_t *words, uint64_t bytes) {
    for (uint64_t i = 0; i < bytes / 8; i++)
        require(words[i] == mix((uintptr_t)&words[i]), "checking the heap");
}

static void idle(void) {
    for (;;) sleep(1000);
}

/* greet [NAME...]: its rank and size, and then each argument with its value in the environment. */
static void greet(void) {
    printf("rank %" PRIu64 " of %s", rank(), getenv("TIDEWATER_SIZE"));
    for (char **name = args; *name; name++) printf(" [%s]=%s", *name, getenv(*name) ?: "unset");
    putchar('\n');
}

/* babble BYTES: every byte value, to both streams, in writes of odd sizes, with no last newline. */
static void babble(void) {
    for (uint64_t i = 0; i < number(0); i++) {
        putc(mix(i), stdout);
        if (i % 1000 == 0) putc(mix(~i), stderr);
        if (mix(i) % 5000 == 0) fflush(stdout);
    }
}

/* count N MILLISECONDS: the numbers below N, a line at a time, with pauses. */
static void count(void) {
    for (uint64_t i = 0; i < number(0); i++) {
        printf("%" PRIu64 "\n", i);
        fflush(stdout);
        usleep(number(1) * 1000);
    }
}

/* fail RANK STATUS: that rank exits so, and the others never end. */
static void fail(void) {
    if (rank() == number(0)) exit(number(1));
    idle();
}

/* Never enters the runtime again. */
static void spin(void) {
    say("spinning");
    for (volatile uint64_t turns = 0;; turns++) {}
}

/* nap MILLISECONDS: sleeps again and again, and fails if it is ever woken early. */
static void nap(void) {
    for (;;) {
        struct timespec before, after, length = {number(0) / 1000, number(0) % 1000 * 1000000};
        clock_gettime(CLOCK_MONOTONIC, &before);
        require(nanosleep(&length, NULL) == 0, "sleeping");
        clock_gettime(CLOCK_MONOTONIC, &after);
        int64_t ns = (after.tv_sec - before.tv_sec) * 1000000000 + after.tv_nsec - before.tv_nsec;
        require(ns >= (int64_t)number(0) * 1000000, "sleeping long enough");
        say("rested");
    }
}

/* hold MIB: fills that much memory, and checks it for ever. */
static void hold(void) {
    uint64_t *heap = malloc(number(0) * MIB);
    require(heap != NULL, "malloc");
    fill(heap, number(0) * MIB);
    for (;; usleep(200000)) verify(heap, number(0) * MIB), say("intact");
}

/* reserve MIB RANK: that rank takes so much memory once it may, and touches none. All say so for ever. */
static void reserve(void) {
    void *volatile heap;
    while (!(heap = malloc(rank() == number(1) ? number(0) * MIB : 1))) usleep(100000);
    for (;; usleep(200000)) say("reserved");
}

/* breathe MIB: grows to that size, half in one piece and half in small ones, and shrinks, for ever. */
static void breathe(void) {
    const uint64_t half = number(0) * MIB / 2, piece = 64 << 10;
    uint64_t **pieces = calloc(half / piece, sizeof *pieces);
    say("empty"); /* Allocates the buffer of stdout now, or it would pin the top of the heap. */
    for (;;) {
        uint64_t *large = malloc(half);
        require(large != NULL, "malloc");
        fill(large, half);
        for (uint64_t i = 0; i < half / piece; i++) {
            require((pieces[i] = malloc(piece)) != NULL, "malloc");
            fill(pieces[i], piece);
        }
        say("grown");
        sleep(5);
        verify(large, half);
        free(large);
        for (uint64_t i = 0; i < half / piece; i++) verify(pieces[i], piece), free(pieces[i]);
        say("shrunk");
        sleep(3);
    }
}

/* sprawl ROUNDS: keeps a few islands of data, each in a reservation larger than any first extent,
 * and replaces one each round. */
static void sprawl(void) {
    enum { ISLANDS = 3, ISLAND_BYTES = 64 << 10 };
    const uint64_t reserved = 9000 * MIB, offset = reserved - ISLAND_BYTES;
    char *seas[ISLANDS] = {0};
    for (uint64_t round = 0; round < number(0); round++, usleep(10000)) {
        char **sea = &seas[round % ISLANDS];
        if (*sea) verify((uint64_t *)(*sea + offset), ISLAND_BYTES), munmap(*sea, reserved);
        *sea = mmap(NULL, reserved, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        require(*sea != MAP_FAILED, "mmap");
        require(mprotect(*sea + offset, ISLAND_BYTES, PROT_READ | PROT_WRITE) == 0, "mprotect");
        fill((uint64_t *)(*sea + offset), ISLAND_BYTES);
    }
    say("intact");
}

/* Takes memory until it is refused, and says how many MiB it got. */
static void hog(void) {
    uint64_t got = 0;
    for (uint64_t *more; got < 1024 && (more = malloc(MIB)); got++) fill(more, MIB), verify(more, 8);
    printf("%" PRIu64 "\n", got);
    exit(3);
}

/* copy FILE...: each file to stdout, unbuffered, by small reads with pauses between them. */
static void copy(void) {
    char buffer[997];
    for (char **name = args; *name; name++) {
        int file = open(*name, O_RDONLY);
        require(file >= 0, *name);
        for (ssize_t len; (len = read(file, buffer, sizeof buffer)) > 0; usleep(5000))
            require(write(1, buffer, len) == len, "write");
    }
}

/* map FILE: maps it read-only, and prints the sum of its bytes for ever. */
static void map(void) {
    struct stat info;
    int file = open(args[0], O_RDONLY);
    require(file >= 0 && fstat(file, &info) == 0, args[0]);
    const volatile uint8_t *bytes = mmap(NULL, info.st_size, PROT_READ, MAP_PRIVATE, file, 0);
    require(bytes != MAP_FAILED, "mmap");
    for (close(file);; usleep(200000)) {
        uint64_t sum = 0;
        for (off_t i = 0; i < info.st_size; i++) sum += bytes[i];
        printf("%" PRIu64 "\n", sum);
        fflush(stdout);
    }
}

/* leave FILE LINES: writes a file that names its rank on every line. */
static void leave(void) {
    FILE *file = fopen(args[0], "w");
    require(file != NULL, args[0]);
    for (uint64_t i = 0; i < number(1); i++) require(fprintf(file, "rank %" PRIu64 "\n", rank()) > 0, "fprintf");
    require(fclose(file) == 0, "fclose");
}

/* gulp MIB: holds that much, and keeps taking half as much again for a moment. */
static void gulp(void) {
    uint64_t *held = malloc(number(0) * MIB);
    require(held != NULL, "malloc");
    fill(held, number(0) * MIB);
    for (;; usleep(200000)) {
        void *volatile more = malloc(number(0) * MIB / 2);
        require(more != NULL, "malloc");
        free(more);
        say("gulped");
    }
}

/* stagger SECONDS: each rank ends that much later than the one before. */
static void stagger(void) {
    sleep(rank() * number(0));
    say("done");
}

static void segfault(void) {
    say("last words");
    *(volatile int *)(uintptr_t)(rank() + 8) = 1;
}

static uint64_t recurse(volatile uint64_t *above) {
    volatile uint64_t frame[128] = {*above + 1};
    return frame[0] ? recurse(frame) + frame[1] : 0;
}

static void overflow(void) { exit(recurse(&(uint64_t){0})); }

/* Tries what a thread may not do, and lives to say so. */
static void trespass(void) {
    for (int i = 0; i < 100; i++) require(socket(AF_INET, SOCK_STREAM, 0) < 0, "refusing a socket");
    require(chroot("/") < 0, "refusing another root");
    require(open("/proc/version", O_RDONLY) < 0, "hiding the node's files");
    char hosts[256] = {0};
    require(read(open("/etc/hosts", O_RDONLY), hosts, sizeof hosts - 1) < 0 || !strcmp(hosts, "127.0.0.1\tlocalhost\n127.0.1.1\ttidewater\n"),
            "hiding the node's hosts");
    say("all refused");
}

#define MODE(name) {#name, name}
static const struct {
    const char *name;
    void (*run)(void);
} modes[] = {MODE(idle),  MODE(greet),    MODE(babble),   MODE(count),    MODE(fail), MODE(spin),
             MODE(nap),   MODE(hold),     MODE(breathe),  MODE(hog),      MODE(copy), MODE(map),
             MODE(leave), MODE(segfault), MODE(overflow), MODE(trespass), MODE(abort), MODE(sprawl),
             MODE(reserve), MODE(stagger), MODE(gulp)};

int main(int argc, char **argv) {
    args = argv + 2;
    for (size_t i = 0; argc > 1 && i < sizeof modes / sizeof *modes; i++)
        if (strcmp(argv[1], modes[i].name) == 0) return modes[i].run(), 0;
    fputs("no such mode\n", stderr);
    return 2;
}
