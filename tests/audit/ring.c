/* ring SECONDS HEAP_KIB CHECKPOINT_EVERY: the ledger without children, so that it can recover as a whole.
 *
 * Its ranks also pass words round a ring, fast enough for their workers to get direct links. Each step reads
 * a few pages of a heap that is mostly cold, so that pages stay unloaded after a move. Every line goes to
 * the file `lines-RANK` before it is printed, which shows how much a job that was cancelled has delivered. */
#include <fcntl.h>
#include <unistd.h>

static int copy;
static ssize_t write_twice(int to, const void *bytes, size_t len) {
    return write(copy, bytes, len) == len ? write(to, bytes, len) : -1;
}
#define write write_twice
#define main ledger_main
#include "ledger.c"
#undef main

enum { PAGE_WORDS = 512, RING_PORT = 16 };
static u64 *stamps, passed;

static void fill(u64 page, u64 stamp) {
    stamps[page] = stamp;
    for (u64 i = 0; i < PAGE_WORDS; i++) heap[page * PAGE_WORDS + i] = mix(stamp, i);
}

static void inspect(u64 page) {
    for (u64 i = 0; i < PAGE_WORDS; i += 73) require(heap[page * PAGE_WORDS + i] == mix(stamps[page], i), "a page");
}

/* Each word carries its sender's running hash of what it has sent, so one from another history shows. */
static u64 pass_on(u64 value) {
    static u64 sent, heard;
    u64 out[3] = {++passed, value, sent = mix(sent, value)}, in[3];
    require(tw_port_send(RING_PORT, (me + 1) % size, out, sizeof out) == TW_OK, "send");
    require(tw_port_recv(RING_PORT, (me + size - 1) % size, TW_FOREVER, in, sizeof in, NULL) == TW_OK, "receive");
    require(in[0] == passed && in[2] == (heard = mix(heard, in[1])), "the ring's order");
    return in[1];
}

/* A program that includes this one may do more in each step, and after the last. */
#ifndef EACH_STEP
#define EACH_STEP(step, pages, argv)
#define AT_END()
#endif

int main(int argc, char **argv) {
    tw_main();
    me = tw_me(), size = tw_size();
    char name[32];
    sprintf(name, "lines-%lu", me);
    require((copy = open(name, O_WRONLY | O_CREAT, 0600)) >= 0, "the copy");
    u64 last_ms = now_ms(), end_ms = last_ms + atol(argv[1]) * 1000, pages = atol(argv[2]) / 4, every = atol(argv[3]);
    require((heap = malloc(pages * 4096)) && (stamps = malloc(pages * 8)), "malloc");
    for (u64 page = 0; page < pages; page++) fill(page, mix(me + 1, page));
    u64 secret = 0, is_over = 0;
    for (u64 step = 1; !is_over; step++) {
        usleep(10000);
        while (take(draw() % 1000000)) {}
        post((me + 1 + hash % (size - 1)) % size, step);
        inspect(mix(hash, 1) % pages), inspect(mix(hash, 2) % pages), fill(mix(hash, 3) % pages, hash);
        EACH_STEP(step, pages, argv);
        if (every && step % every == me) {
            volatile u64 unlogged = __rdtsc();
            tw_checkpoint();
            say('C', step, secret, unlogged);
            secret = unlogged;
        }
        u64 ms = now_ms();
        require(ms >= last_ms, "the clock went back");
        last_ms = ms;
        /* The lowest bit goes all the way round, so that all ranks stop in the same step. */
        is_over = ms >= end_ms;
        for (u64 hop = 0; hop < size; hop++) is_over |= pass_on(mix(hash, ms) << 1 | is_over) & 1;
    }
    for (u64 to = 0; to < size; to++)
        if (to != me) post(to, LAST);
    while (ended < size - 1) take(TW_FOREVER);
    for (u64 page = 0; page < pages; page++) inspect(page);
    AT_END();
    say('E', secret, 0, 0);
    sprintf(name, "end-%lu", me);
    FILE *file = fopen(name, "w");
    require(file && fprintf(file, "%lx", hash) > 0 && !fclose(file), "the output file");
}
