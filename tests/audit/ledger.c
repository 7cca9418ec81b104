/* ledger SECONDS HEAP_KIB CHECKPOINT_EVERY: threads that gossip at random, and print all they do.
 *
 * What is sent depends on arrival order, timeouts, the clock and randomness. Each line carries its
 * thread's line number and running hash, so a lost, repeated or forked line shows. Before each
 * checkpoint a thread reads the time stamp counter, which no log can replay, and reveals it only
 * afterwards: a rollback past a returned checkpoint cannot be hidden. */
#include <stdio.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
#include <sys/prctl.h>

/* Asks for the machine's own counter, whose readings escape the log. */
__attribute__((constructor)) static void use_native_counter(void) { prctl(PR_SET_TSC, PR_TSC_ENABLE); }

#include "tidewater.h"

typedef unsigned long u64;
enum { MOST_WORDS = 16384 };
static const u64 LAST = ~0ul;
static u64 me, size, lines, hash, ended, *heap, words, heap_sum;
static u64 message[2 + MOST_WORDS];

static u64 mix(u64 h, u64 x) {
    h = (h ^ x) * 0x9e3779b97f4a7c15ul;
    return h ^ h >> 29;
}

static void require(int holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "BROKEN in thread %lu: %s\n", tw_me(), what);
    exit(9);
}

static void say(char kind, u64 a, u64 b, u64 c) {
    char line[128];
    hash = mix(mix(mix(mix(hash, kind), a), b), c);
    int n = sprintf(line, "%lx %lx %c %lx %lx %lx %lx\n", me, lines++, kind, a, b, c, hash);
    require(write(1, line, n) == n, "write");
}

static u64 draw(void) {
    u64 x;
    require(getrandom(&x, sizeof x, 0) == sizeof x, "getrandom");
    return x;
}

static u64 now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static void scribble(u64 at, u64 value) {
    heap_sum += mix(at, value) - mix(at, heap[at]);
    heap[at] = value;
}

static u64 sum_heap(void) {
    u64 sum = 0;
    for (u64 at = 0; at < words; at++) sum += mix(at, heap[at]);
    return sum;
}

static u64 length_of(u64 value) { return value % 64 ? value % 31 : (value >> 8) % MOST_WORDS; }

static void post(u64 to, u64 number) {
    u64 value = mix(hash, draw()), n = length_of(value);
    message[0] = number;
    message[1] = value;
    for (u64 i = 0; i < n; i++) message[2 + i] = mix(value, i);
    require(tw_send(to, message, (2 + n) * 8) == TW_OK, "send");
    say('S', to, number, value);
}

static int take(u64 timeout_ns) {
    tw_envelope from;
    int error = tw_recv_timeout(timeout_ns, message, sizeof message, &from);
    if (error == TW_TIMED_OUT) return 0;
    require(!error, tw_strerror(error));
    u64 n = length_of(message[1]);
    require(from.len == (2 + n) * 8, "a message's length");
    for (u64 i = 0; i < n; i++) require(message[2 + i] == mix(message[1], i), "a message's bytes");
    ended += message[0] == LAST;
    say('R', from.from, message[0], message[1]);
    return 1;
}

static int64_t child(void *argument, size_t len) {
    require(len == 8, "a child's argument");
    me = tw_me();
    usleep(draw() % 500000);
    u64 result = mix(now_ms(), draw());
    if (result & 1) tw_checkpoint();
    say('K', tw_parent(), *(u64 *)argument, result);
    return result;
}

static void join(tw_thread id, u64 argument) {
    int64_t result = 0;
    require(tw_join(id, &result) == TW_OK, "join");
    say('J', id, argument, result);
}

int main(int argc, char **argv) {
    tw_main();
    me = tw_me(), size = tw_size();
    require(argc == 4 && size > 1, "usage");
    u64 last_ms = now_ms(), end_ms = last_ms + atol(argv[1]) * 1000, every = atol(argv[3]);
    words = atol(argv[2]) * 128;
    require((heap = malloc(words * 8)) != NULL, "malloc");
    for (u64 at = 0; at < words; at++) heap[at] = mix(me + 1, at);
    heap_sum = sum_heap();
    tw_thread kid = TW_ANYONE;
    u64 kid_argument = 0, secret = 0;
    for (u64 step = 1; last_ms < end_ms; step++) {
        usleep(20000);
        while (take(draw() % 3000000)) {}
        post((me + 1 + hash % (size - 1)) % size, step);
        for (u64 i = 0; i < 1 + words / 16384; i++) scribble(mix(hash, i) % words, hash);
        if (every && step % every == 0) {
            volatile u64 unlogged = __rdtsc();
            tw_checkpoint();
            say('C', step, secret, unlogged);
            secret = unlogged;
        }
        if (step % 64 == me % 64) {
            require(sum_heap() == heap_sum, "the heap's contents");
            if (kid != TW_ANYONE) join(kid, kid_argument);
            kid_argument = hash;
            require(tw_spawn(child, &kid_argument, 8, &kid) == TW_OK, "spawn");
        }
        u64 ms = now_ms();
        require(ms >= last_ms, "the clock went back");
        if (ms > last_ms + 1000) say('T', step, last_ms, ms);
        last_ms = ms;
    }
    if (kid != TW_ANYONE) join(kid, kid_argument);
    for (u64 to = 0; to < size; to++)
        if (to != me) post(to, LAST);
    while (ended < size - 1) take(TW_FOREVER);
    require(sum_heap() == heap_sum, "the heap's contents");
    say('E', secret, 0, 0);
    char name[32];
    sprintf(name, "end-%lu", me);
    FILE *file = fopen(name, "w");
    require(file && fprintf(file, "%lx", hash) > 0 && !fclose(file), "the output file");
}
