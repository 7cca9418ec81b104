/* tally SECONDS: the ledger's lines, from collectives of MPI, whose routes depend on where the ranks are.
 *
 * Each rank prints what it gave to a collective as sent to its neighbour, and what it got of its other neighbour's as received. */
#include <mpi.h>

#define main ledger_main
#include "ledger.c"
#undef main

enum { MOST_RANKS = 16, LONG_WORDS = 65536 };
static u64 all[MOST_RANKS], block[LONG_WORDS];

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    me = tw_me(), size = tw_size();
    u64 end_ms = now_ms() + atol(argv[1]) * 1000, is_over = 0, before = (me + size - 1) % size;
    for (u64 step = 1; !is_over; step++) {
        usleep(2000);
        u64 mine = mix(hash, draw()), sum, expected = 0, root = step % size, is_late = now_ms() >= end_ms;
        MPI_Allgather(&mine, 1, MPI_UNSIGNED_LONG, all, 1, MPI_UNSIGNED_LONG, MPI_COMM_WORLD);
        say('S', (me + 1) % size, step, mine), say('R', before, step, all[before]);
        MPI_Allreduce(&mine, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        for (u64 rank = 0; rank < size; rank++) expected += all[rank];
        require(sum == expected, "a sum");
        u64 words = 1 + sum / 16 % (sum % 16 ? 64 : LONG_WORDS);
        for (u64 i = 0; i < words; i++) block[i] = mix(mine, i);
        MPI_Bcast(block, words, MPI_UNSIGNED_LONG, root, MPI_COMM_WORLD);
        for (u64 i = 0; i < words; i++) require(block[i] == mix(all[root], i), "a broadcast");
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Allreduce(&is_late, &is_over, 1, MPI_UNSIGNED_LONG, MPI_MAX, MPI_COMM_WORLD);
    }
    say('E', 0, 0, 0);
    char name[32];
    sprintf(name, "end-%lu", me);
    FILE *file = fopen(name, "w");
    require(file && fprintf(file, "%lx", hash) > 0 && !fclose(file), "the output file");
    MPI_Finalize();
}
