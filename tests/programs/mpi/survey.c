/* survey ROUNDS: uses every family of MPI calls, and prints one digest of the results for each.
 * The standard fixes all that is digested, so every right MPI prints the same. */

#include <mpi.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define MOST 16
#define NOTE(value) note(&(value), sizeof(value))

static int rank, size, left, right, turn;
static uint64_t digest;

static void note(const void *bytes, size_t len) {
    for (size_t at = 0; at < len; at++) digest = (digest ^ ((unsigned char *)bytes)[at]) * 0x100000001b3;
}

static void note_status(MPI_Status status, MPI_Datatype type) {
    int facts[3] = {status.MPI_SOURCE, status.MPI_TAG};
    MPI_Get_count(&status, type, &facts[2]);
    NOTE(facts);
}

static void fill(int *values, int count) {
    for (int at = 0; at < count; at++) values[at] = (rank + 1) * 7919 + at * 31 + turn;
}

static void matching(void) {
    int out[4], in[4] = {0}, flag;
    MPI_Request sends[4], receives[2];
    MPI_Status status, both[2];
    fill(out, 4);
    /* Tags overtake one another, but a wildcard takes the oldest, and the oldest receive is first. */
    for (int at = 0; at < 4; at++) MPI_Isend(&out[at], 1, MPI_INT, right, at % 3, WORLD, &sends[at]);
    MPI_Recv(&in[0], 1, MPI_INT, left, 2, WORLD, &status), note_status(status, MPI_INT);
    MPI_Irecv(&in[1], 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &receives[0]);
    MPI_Irecv(&in[2], 1, MPI_INT, left, 0, WORLD, &receives[1]);
    MPI_Wait(&receives[1], &both[1]), MPI_Wait(&receives[0], &both[0]);
    note_status(both[0], MPI_INT), note_status(both[1], MPI_INT);
    MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status), note_status(status, MPI_CHAR);
    do MPI_Iprobe(left, 1, WORLD, &flag, &status); while (!flag);
    MPI_Recv(&in[3], 1, MPI_INT, left, 1, WORLD, MPI_STATUS_IGNORE);
    MPI_Waitall(4, sends, MPI_STATUSES_IGNORE);
    MPI_Barrier(WORLD); /* Or a wildcard could take what comes next. */
    MPI_Sendrecv_replace(in, 4, MPI_INT, left, 5, right, 5, WORLD, &status), NOTE(in);
    MPI_Recv(in, 4, MPI_INT, MPI_PROC_NULL, 0, WORLD, &status), note_status(status, MPI_INT);
    MPI_Irecv(in, 1, MPI_INT, left, 99, WORLD, receives), MPI_Cancel(receives);
    MPI_Wait(receives, &status), MPI_Test_cancelled(&status, &flag), NOTE(flag);
}

static void completion(void) {
    int out[MOST], in[MOST], indices[MOST], index, flag, count;
    MPI_Request receives[MOST], lasting[2];
    for (int way = 0; way < 6; way++) {
        fill(out, MOST), memset(in, 0, sizeof in);
        for (int peer = 0; peer < size; peer++) MPI_Irecv(&in[peer], 1, MPI_INT, peer, way, WORLD, &receives[peer]);
        for (int peer = 0; peer < size; peer++) MPI_Send(&out[peer], 1, MPI_INT, peer, way, WORLD);
        for (int done = 0; done < size; done += count) {
            if (way == 0) MPI_Waitany(size, receives, &index, MPI_STATUS_IGNORE), count = 1;
            if (way == 1) MPI_Testany(size, receives, &index, &count, MPI_STATUS_IGNORE);
            if (way == 2) MPI_Waitsome(size, receives, &count, indices, MPI_STATUSES_IGNORE);
            if (way == 3) MPI_Testsome(size, receives, &count, indices, MPI_STATUSES_IGNORE);
            if (way == 4) MPI_Testall(size, receives, &flag, MPI_STATUSES_IGNORE), count = flag * size;
            if (way == 5) MPI_Test(&receives[done], &count, MPI_STATUS_IGNORE);
        }
        MPI_Waitany(size, receives, &index, MPI_STATUS_IGNORE);
        flag = index == MPI_UNDEFINED, NOTE(flag), NOTE(in);
    }
    MPI_Recv_init(in, 2, MPI_INT, left, 7, WORLD, &lasting[0]);
    MPI_Send_init(out, 2, MPI_INT, right, 7, WORLD, &lasting[1]);
    for (int again = 0; again < 3; again++, out[0]++)
        MPI_Startall(2, lasting), MPI_Waitall(2, lasting, MPI_STATUSES_IGNORE), NOTE(in);
    MPI_Request_free(&lasting[0]), MPI_Request_free(&lasting[1]);
}

static void moving_data(void) {
    /* Blocks on both sides of every length at which an algorithm changes. */
    static int out[MOST * 20000], in[MOST * 20000];
    int root = turn % size, len = (int[]){1, 3, 200, 20000}[turn % 4], total = 0;
    int counts[MOST], places[MOST], pair_counts[MOST], pair_places[MOST];
    size_t all = sizeof(int) * size * len;
    for (int peer = size - 1; peer >= 0; total += counts[peer--]) {
        counts[peer] = len * (peer % 3) / 2, places[peer] = total;
        pair_counts[peer] = len * ((rank + peer) % 3) / 2, pair_places[peer] = peer * len;
    }
    fill(out, size * len), fill(in, size * len);
    MPI_Bcast(in, len, MPI_INT, root, WORLD), note(in, all);
    MPI_Gather(out, len, MPI_INT, in, len, MPI_INT, root, WORLD), note(in, all);
    MPI_Gatherv(rank == root ? MPI_IN_PLACE : out, counts[rank], MPI_INT, in, counts, places, MPI_INT, root, WORLD), note(in, all);
    MPI_Scatter(out, len, MPI_INT, in, len, MPI_INT, root, WORLD), note(in, all);
    MPI_Scatterv(out, counts, places, MPI_INT, rank == root ? MPI_IN_PLACE : in, counts[rank], MPI_INT, root, WORLD), note(in, all);
    MPI_Allgather(out, len, MPI_INT, in, len, MPI_INT, WORLD), note(in, all);
    MPI_Allgatherv(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, in, counts, places, MPI_INT, WORLD), note(in, all);
    MPI_Alltoall(out, len, MPI_INT, in, len, MPI_INT, WORLD), note(in, all);
    MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, in, len, MPI_INT, WORLD), note(in, all);
    MPI_Alltoallv(out, pair_counts, pair_places, MPI_INT, in, pair_counts, pair_places, MPI_INT, WORLD), note(in, all);
}

/* Composes the maps x -> ax + b, which does not commute. */
static void compose(void *first, void *second, int *count, MPI_Datatype *type) {
    for (unsigned *f = first, *g = second; f < (unsigned *)first + 2 * *count; f += 2, g += 2)
        g[1] = f[1] * g[0] + g[1], g[0] *= f[0];
}

static void reductions(void) {
    MPI_Op ops[] = {MPI_MAX, MPI_MIN, MPI_SUM, MPI_PROD, MPI_LAND, MPI_BAND, MPI_LOR, MPI_BOR, MPI_LXOR, MPI_BXOR}, own;
    int out[2 * MOST], in[2 * MOST] = {0}, counts[MOST];
    MPI_Datatype map;
    fill(out, 2 * MOST);
    for (int op = 0; op < 10; op++) MPI_Allreduce(out, in, 3, MPI_UNSIGNED, ops[op], WORLD), NOTE(in);
    for (int op = 0; op < 4; op++) {
        double real = rank - 1.5;
        long double wide = rank - 1.5;
        MPI_Allreduce(MPI_IN_PLACE, &real, 1, MPI_DOUBLE, ops[op], WORLD), NOTE(real);
        MPI_Allreduce(MPI_IN_PLACE, &wide, 1, MPI_LONG_DOUBLE, ops[op], WORLD), note(&wide, 10);
    }
    struct { double value; int rank; } best[2] = {{rank % 3, rank}, {-rank, rank}};
    MPI_Allreduce(MPI_IN_PLACE, best, 2, MPI_DOUBLE_INT, turn % 2 ? MPI_MINLOC : MPI_MAXLOC, WORLD);
    note(&best[0], 12), note(&best[1], 12);
    MPI_Type_contiguous(2, MPI_UNSIGNED, &map), MPI_Type_commit(&map), MPI_Op_create(compose, 0, &own);
    MPI_Reduce(out, in, 3, map, own, turn % size, WORLD), NOTE(in);
    MPI_Allreduce(out, in, 3, map, own, WORLD), NOTE(in);
    MPI_Scan(out, in, 3, map, own, WORLD), NOTE(in);
    MPI_Exscan(out, in, 3, map, own, WORLD), note(in, rank ? sizeof in : 0);
    for (int peer = 0; peer < size; peer++) counts[peer] = 1 + peer % 2;
    MPI_Reduce_scatter(out, in, counts, MPI_INT, MPI_SUM, WORLD), note(in, 4 * counts[rank]);
    MPI_Op_free(&own), MPI_Type_free(&map);
}

static void communicators(void) {
    MPI_Comm twin, part, few, grid, row;
    MPI_Group all, some;
    MPI_Request requests[2];
    int facts[12] = {0}, dims[3] = {0}, zero = 0;
    MPI_Comm_dup(WORLD, &twin);
    MPI_Isend(&rank, 1, MPI_INT, right, 0, twin, &requests[0]);
    MPI_Isend(&turn, 1, MPI_INT, right, 0, WORLD, &requests[1]);
    MPI_Recv(&facts[0], 1, MPI_INT, left, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(&facts[1], 1, MPI_INT, MPI_ANY_SOURCE, 0, twin, MPI_STATUS_IGNORE);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    MPI_Comm_split(twin, rank == 2 ? MPI_UNDEFINED : rank % 2, -rank, &part);
    if (part != MPI_COMM_NULL) {
        MPI_Comm_rank(part, &facts[2]), MPI_Scan(&rank, &facts[3], 1, MPI_INT, MPI_SUM, part);
        MPI_Comm_free(&part);
    }
    MPI_Comm_group(WORLD, &all), MPI_Group_excl(all, 1, &zero, &some), MPI_Comm_create(WORLD, some, &few);
    if (few != MPI_COMM_NULL) MPI_Allreduce(&rank, &facts[4], 1, MPI_INT, MPI_MIN, few), MPI_Comm_free(&few);
    MPI_Group_free(&some), MPI_Group_free(&all), MPI_Comm_free(&twin);
    MPI_Dims_create(turn + 1, 3, dims), NOTE(dims);
    dims[0] = dims[1] = 0, MPI_Dims_create(size, 2, dims);
    MPI_Cart_create(WORLD, 2, dims, (int[]){0, 1}, 0, &grid);
    MPI_Cart_coords(grid, rank, 2, &facts[5]), MPI_Cart_shift(grid, turn % 2, 1, &facts[7], &facts[8]);
    MPI_Cart_rank(grid, (int[]){0, -1}, &facts[9]), MPI_Cart_sub(grid, (int[]){1, 0}, &row);
    MPI_Allreduce(&rank, &facts[10], 1, MPI_INT, MPI_SUM, row), NOTE(facts);
    MPI_Comm_free(&row), MPI_Comm_free(&grid);
}

static void datatypes(void) {
    struct particle { char kind; double mass; short charge[3]; } sent[2], got[2];
    MPI_Aint fields[] = {0, offsetof(struct particle, mass), offsetof(struct particle, charge)}, bounds[2];
    MPI_Datatype types[6];
    int out[64], in[64], position = 0;
    MPI_Type_vector(4, 2, 5, MPI_INT, &types[0]);
    MPI_Type_create_resized(types[0], 0, 8, &types[1]);
    MPI_Type_indexed(3, (int[]){2, 0, 3}, (int[]){9, 4, 1}, MPI_INT, &types[2]);
    MPI_Type_create_subarray(2, (int[]){4, 6}, (int[]){2, 3}, (int[]){1, 2}, turn % 2 ? MPI_ORDER_C : MPI_ORDER_FORTRAN, MPI_INT, &types[3]);
    MPI_Type_create_hvector(2, 1, 80, types[2], &types[4]);
    MPI_Type_create_struct(3, (int[]){1, 1, 3}, fields, (MPI_Datatype[]){MPI_CHAR, MPI_DOUBLE, MPI_SHORT}, &types[5]);
    for (int at = 0; at < 6; at++) MPI_Type_commit(&types[at]), MPI_Type_get_extent(types[at], bounds, bounds + 1), NOTE(bounds);
    for (int at = 0; at < 5; at++) {
        MPI_Status status;
        fill(out, 64), memset(in, 0, sizeof in);
        MPI_Sendrecv(out, 2, types[at], right, 0, in, 64, MPI_INT, left, 0, WORLD, &status);
        NOTE(in), note_status(status, types[at]);
        MPI_Sendrecv(out, 9, MPI_INT, right, 0, in, 2, types[at], left, 0, WORLD, &status);
        NOTE(in), note_status(status, types[at]);
    }
    for (int at = 0; at < 2; at++) sent[at] = (struct particle){'a' + at, rank + 0.5, {turn, at, rank}};
    memset(got, 0, sizeof got);
    MPI_Pack(sent, 2, types[5], out, sizeof out, &position, WORLD), NOTE(position);
    MPI_Sendrecv(out, position, MPI_PACKED, right, 0, got, 2, types[5], left, 0, WORLD, MPI_STATUS_IGNORE), NOTE(got);
    for (int at = 0; at < 6; at++) MPI_Type_free(&types[at]);
}

int main(int argc, char **argv) {
    struct { const char *name; void (*run)(void); uint64_t digest; } families[] = {
        {"matching", matching}, {"completion", completion}, {"moving data", moving_data},
        {"reductions", reductions}, {"communicators", communicators}, {"datatypes", datatypes}};
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    left = (rank + size - 1) % size, right = (rank + 1) % size;
    for (turn = 0; turn < atoi(argv[1]); turn++) {
        for (int at = 0; at < 6; at++) {
            digest = families[at].digest + 1 + rank;
            families[at].run();
            MPI_Allreduce(&digest, &families[at].digest, 1, MPI_UINT64_T, MPI_SUM, WORLD);
            if (rank == 0) printf("%d %s %016lx\n", turn, families[at].name, families[at].digest);
        }
        fflush(stdout);
    }
    return MPI_Finalize();
}
