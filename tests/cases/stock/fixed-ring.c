/* Ranks pass a static array round a ring, and each stirs it into a larger one. Rank 0 also spawns a child in each turn.
   Without Tidewater, it works out what the given number of ranks would print. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

enum { TURNS = 100, WORDS = 1 << 14, KEPT_WORDS = 5 << 19 };
static uint64_t passed[WORDS], kept[KEPT_WORDS];

static void fill(uint64_t rank, uint64_t turn) {
    for (uint64_t at = 0; at < WORDS; at++) passed[at] = (rank * TURNS + turn + 1) * (at + 1);
}

static void stir(uint64_t turn) {
    for (uint64_t at = 0; at < WORDS; at++) kept[(at * 7 + turn * 30011) % KEPT_WORDS] += passed[at];
}

static void report(uint64_t rank) {
    uint64_t hash = 0;
    for (uint64_t at = 0; at < KEPT_WORDS; at++) hash = hash * 31 + kept[at];
    printf("%lu %lu\n", rank, hash);
}

static int64_t first_kept(void *argument, size_t len) { return kept[0]++; }

int main(int argc, char **argv) {
    tw_main();
    uint64_t me = tw_me(), size = atoi(argv[1]);
    for (uint64_t rank = 0; tw_size() == 1 && rank < size; report(rank++)) {
        memset(kept, 1, sizeof kept);
        for (int turn = 0; turn < TURNS; turn++) fill((rank + 1) % size, turn), stir(turn);
    }
    if (tw_size() == 1) return 0;
    memset(kept, 1, sizeof kept);
    for (int turn = 0; turn < TURNS; turn++) {
        tw_thread child;
        int64_t found = 0;
        if (!me && (tw_spawn(first_kept, NULL, 0, &child) || tw_join(child, &found) || found)) return 2;
        fill(me, turn);
        if (tw_send((me + size - 1) % size, passed, sizeof passed) || tw_recv_from((me + 1) % size, passed, sizeof passed, NULL)) return 1;
        stir(turn);
        usleep(150000);
    }
    report(me);
}
