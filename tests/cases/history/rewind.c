/* Shows a rollback past a returned checkpoint, a torn checkpoint, and a lost, repeated or reordered message.
 *
 * Before each checkpoint a rank draws a value that no log can repeat, and prints it once the checkpoint has returned.
 * It prints them all again at its end. Every page holds words that follow from such a value.
 * Arguments: ROUNDS PAGES WRITES SPIN_US SAVE_EVERY MAIL. */
#define _GNU_SOURCE
#include <immintrin.h>
#include <stdio.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>
typedef unsigned long long u64;
enum { WORDS = 512 };
#define must(holds) do { if (!(holds)) { dprintf(2, "WRONG rank %llu round %llu line %d\n", rank, round, __LINE__); exit(66); } } while (0)
static u64 mix(u64 x) { x += 0x9e3779b97f4a7c15; x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; x = (x ^ x >> 27) * 0x94d049bb133111eb; return x ^ x >> 31; }
static volatile u64 beacon;

int main(int argc, char **argv) {
    u64 rounds = atol(argv[1]), pages = atol(argv[2]), writes = atol(argv[3]), spin = atol(argv[4]), every = atol(argv[5]), mail = atol(argv[6]);
    u64 rank = tw_rank(), size = tw_size(), round = 0, dice = rank, secret = 1, saves = 0;
    u64 *heap = mmap(0, pages * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *tags = calloc(pages, 8), *drawn = calloc(rounds, 8);
    int ends[2];
    must(heap != MAP_FAILED && tags && drawn && pipe(ends) == 0);
    dprintf(1, "B %llu %p\n", rank, &beacon);
    for (; round < rounds; round++) {
        for (u64 left = round ? writes : pages; left;) {
            u64 kind = (dice = mix(dice)) % 40, count = 1 + mix(dice + 1) % (kind < 20 ? 4 : 700), at = mix(dice + 2) % pages;
            count = count > left ? left : count, count = count > pages - at ? pages - at : count, left -= count;
            u64 *start = heap + at * WORDS;
            for (u64 page = at; page < at + count; page++) must(heap[page * WORDS + 7] == tags[page] * 8);
            if (kind % 20 == 0) must(madvise(start, count * 4096, MADV_DONTNEED) == 0);
            if (kind % 20 == 1) must(mmap(start, count * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == start);
            for (u64 page = at; page < at + count; page++) {
                u64 tag = tags[page] = kind % 20 < 2 ? 0 : mix(secret + dice + page) | 1, aside[WORDS];
                u64 *to = kind == 2 ? aside : heap + page * WORDS;
                for (u64 i = 0; i < WORDS && tag; i++) to[i] = tag * (i + 1);
                /* The worker, and not the program, writes this page. */
                if (kind == 2) must(write(ends[1], aside, 4096) == 4096 && read(ends[0], heap + page * WORDS, 4096) == 4096);
            }
            if (kind == 3) must(mprotect(start, count * 4096, PROT_NONE) == 0 && mprotect(start, count * 4096, PROT_READ | PROT_WRITE) == 0);
        }
        for (u64 i = 0; i < spin * 400; i++) beacon++;
        if (round % 4 == 3 || round == rounds - 1)
            for (u64 page = 0; page < pages; page++)
                for (u64 i = page % 61; i < WORDS; i += 61) must(heap[page * WORDS + i] == tags[page] * (i + 1));
        if (mail && size > 1) {
            u64 hop = 1 + round % 3 % (size - 1), from = (rank + size - hop) % size, note[3];
            tw_envelope envelope;
            for (u64 n = 0; n < mail; n++) must(tw_send((rank + hop) % size, (u64[]){rank, round, n}, 24) == 0);
            for (u64 n = 0; n < mail; n++) must(tw_recv_from(from, note, 24, &envelope) == 0 && note[0] == from && note[1] == round && note[2] == n);
        }
        if (round % every == every - 1) {
            while (!_rdrand64_step(&secret)) {}
            drawn[saves++] = secret;
            tw_checkpoint();
            dprintf(1, "K %llu %llu %llx\n", rank, saves, secret);
        }
        if (size > 8) usleep(30000);
        tw_progress(1);
    }
    for (u64 n = 0; n < saves; n++) dprintf(1, "Z %llu %llu %llx\n", rank, n + 1, drawn[n]);
}
