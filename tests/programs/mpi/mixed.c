/* mixed ROUNDS[:SEED]: random traffic of every length, mode and layout, with wildcards, probes, cancels and
 * collectives. No step counts on a send being buffered. Every rank draws the same plan, and checks the order
 * and the bytes of what it receives. Rank 0 prints a digest of the collectives' results after each round. */

#include <assert.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#ifdef PLAIN /* Such a program listens to fewer ranks while it waits. */
#define MPI_Ssend MPI_Send
#define MPI_Issend MPI_Isend
#endif
enum { MOST = 400, NEVER = 30000, ATTACHED = 8 << 20 };

typedef struct { int from, to, words, mode, strided_out, strided_in, early; unsigned *out, *in; } Message;

static int rank, size, count;
static uint64_t state, digest;
static Message plan[MOST];
static MPI_Request requests[2 * MOST];
static MPI_Datatype spaced; /* One word in two. */

static unsigned draw(unsigned below) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    return (state >> 33) % below;
}

/* In words. Many are close to a length at which an MPI changes its ways. */
static int length(int scale) {
    static const int EDGES[] = {1 << 7, 1 << 10, 1 << 12, 15 << 10, 1 << 15, 1 << 16, 1 << 18};
    if (scale == 0) return draw(3) ? draw(40) : 0;
    if (scale == 1) return draw(1 << 15);
    return scale == 2 ? EDGES[draw(7)] - 1 + draw(3) : draw(700000);
}

static unsigned word(int id, int at) { return id * 2654435761u + at * 40503u + 1; }

static unsigned *filled(int id, int words, int stride) {
    unsigned *data = calloc((size_t)words * stride + 1, sizeof *data);
    for (int at = 0; id >= 0 && at < words; at++) data[at * stride] = word(id, at);
    return data;
}

static MPI_Datatype type(int strided) { return strided ? spaced : MPI_UNSIGNED; }

static void check(int id) {
    Message *it = &plan[id];
    for (int at = 0; at < it->words; at++) {
        assert(it->in[at << it->strided_in] == word(id, at));
        assert(!it->strided_in || it->in[2 * at + 1] == 0);
    }
}

static void draw_plan(void) {
    int scale = draw(4), hub = draw(2) ? (int)draw(size) : -1;
    count = 1 + draw(scale < 2 ? MOST : 24);
    for (int id = 0; id < count; id++) {
        Message *it = &plan[id];
        it->from = draw(size), it->to = hub < 0 ? (int)draw(size) : hub;
        it->words = length(draw(20) ? draw(scale + 1) : draw(4));
        it->mode = draw(4), it->strided_out = !draw(4), it->strided_in = !draw(4), it->early = draw(2);
        it->out = it->from == rank ? filled(id, it->words, 1 + it->strided_out) : NULL;
        it->in = it->to == rank ? filled(-1, it->words, 1 + it->strided_in) : NULL;
        requests[id] = requests[MOST + id] = MPI_REQUEST_NULL;
    }
}

static void begin_sends(int one_tag) {
    int buffered = 0;
    for (int id = 0; id < count; id++) {
        Message *it = &plan[id];
        if (it->from != rank) continue;
        int fits = it->mode == 2 && (buffered += 4 * it->words + 1024) < ATTACHED;
        (it->mode == 1 ? MPI_Issend : fits ? MPI_Ibsend : MPI_Isend)(
            it->out, it->words, type(it->strided_out), it->to, one_tag ? 0 : id, WORLD, &requests[id]);
    }
}

static void post(int id, int tag) {
    Message *it = &plan[id];
    if (it->to == rank) MPI_Irecv(it->in, it->words, type(it->strided_in), it->from, tag, WORLD, &requests[MOST + id]);
}

static void complete_all(int how) {
    int n = 2 * MOST, done = 0, index = 0, indices[2 * MOST];
    if (how == 0) MPI_Waitall(n, requests, MPI_STATUSES_IGNORE);
    while (how == 1 && index != MPI_UNDEFINED) MPI_Waitany(n, requests, &index, MPI_STATUS_IGNORE);
    while (how == 2 && index != MPI_UNDEFINED) MPI_Waitsome(n, requests, &index, indices, MPI_STATUSES_IGNORE);
    while (how == 3 && !done) MPI_Testall(n, requests, &done, MPI_STATUSES_IGNORE);
    while (how == 4 && n--) MPI_Wait(&requests[n], MPI_STATUS_IGNORE);
}

/* Each sender's messages must come in the order of the plan. */
static void receive_from_anyone(int polls) {
    int next[size];
    memset(next, 0, sizeof next);
    for (int nth = 0; nth < count; nth++) {
        int found = 0, words;
        MPI_Status status;
        if (plan[nth].to != rank) continue;
        if (!polls) MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status);
        while (polls && !found) MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &found, &status);
        int from = status.MPI_SOURCE, id = next[from];
        while (plan[id].from != from || plan[id].to != rank) id++;
        next[from] = id + 1;
        MPI_Get_count(&status, MPI_UNSIGNED, &words);
        assert(status.MPI_TAG == id && words == plan[id].words);
        MPI_Recv(plan[id].in, words, type(plan[id].strided_in), id % 2 ? from : MPI_ANY_SOURCE, id, WORLD, &status);
    }
}

/* Blocking calls in one order. Some receives are posted first, and finished only at the end. */
static void one_by_one(void) {
    for (int id = 0; id < count; id++)
        if (plan[id].early |= plan[id].from == plan[id].to) post(id, id);
    for (int id = 0; id < count; id++) {
        Message *it = &plan[id];
        if (it->from == rank) (it->mode == 1 ? MPI_Ssend : MPI_Send)(it->out, it->words, type(it->strided_out), it->to, id, WORLD);
        if (it->to == rank && !it->early) MPI_Recv(it->in, it->words, type(it->strided_in), it->from, id, WORLD, MPI_STATUS_IGNORE);
    }
}

static void point_to_point(void) {
    int style = draw(6), pause = draw(2), how = draw(5), cancels = style != 3 && style != 4 && draw(2), cancelled;
    MPI_Request idle;
    MPI_Status status;
    draw_plan();
    if (cancels) MPI_Irecv(NULL, 0, MPI_INT, how % 2 ? MPI_ANY_SOURCE : 0, NEVER, WORLD, &idle);
    for (int id = 0; style == 0 && id < count; id++)
        if (plan[id].early) post(id, id);
    if (style < 5) begin_sends(style == 1);
    if (pause) MPI_Barrier(WORLD);
    for (int id = count - 1; style == 0 && id >= 0; id--)
        if (!plan[id].early) post(id, id);
    for (int id = 0; style == 1 && id < count; id++) post(id, 0);
    for (int id = count - 1; style == 2 && id >= 0; id--) post(id, id), MPI_Wait(&requests[MOST + id], &status);
    if (style == 3 || style == 4) receive_from_anyone(style == 4);
    if (style == 5) one_by_one();
    if (style == 5 && pause) MPI_Barrier(WORLD);
    complete_all(how);
    if (cancels) MPI_Cancel(&idle), MPI_Wait(&idle, &status), MPI_Test_cancelled(&status, &cancelled), assert(cancelled);
    for (int id = 0; id < count; id++) {
        if (plan[id].to == rank) check(id);
        free(plan[id].in), free(plan[id].out);
    }
}

static void collective(void) {
    int kind = draw(14), root = draw(size), strided = kind < 8 && !draw(3), in_place = draw(2), scale = draw(4);
    int words = length(scale), counts[size], places[size], pairs[size], pair_places[size], total = 0, paired = 0;
    int next = (rank + 1) % size, previous = (rank + size - 1) % size, lengths[2 * size];
    for (int at = 0; at < 2 * size; at++) lengths[at] = length(draw(scale + 1)) / 2;
    for (int at = 0; at < size; at++) {
        places[at] = total, total += counts[at] = lengths[at];
        pair_places[at] = paired, paired += pairs[at] = lengths[at + rank];
    }
    int room = (words + total + paired) << strided, own = counts[rank];
    unsigned *out = filled(rank, room, 1), *in = filled(rank + size, room, 1);
    void *mine = in_place ? MPI_IN_PLACE : out, *at_root = rank == root ? mine : out;
    MPI_Datatype t = type(strided);
    switch (kind) {
    case 0: MPI_Bcast(in, words, t, root, WORLD); break;
    case 1: MPI_Gatherv(at_root, own, MPI_UNSIGNED, in, counts, places, t, root, WORLD); break;
    case 2: MPI_Scatterv(out, counts, places, t, rank == root && in_place ? MPI_IN_PLACE : in, own, MPI_UNSIGNED, root, WORLD); break;
    case 3: MPI_Allgatherv(mine, own, MPI_UNSIGNED, in, counts, places, t, WORLD); break;
    case 4: MPI_Alltoallv(out, pairs, pair_places, MPI_UNSIGNED, in, pairs, pair_places, t, WORLD); break;
    case 5: MPI_Alltoall(mine, words / size, t, in, words / size, t, WORLD); break;
    case 6: MPI_Sendrecv(out, words, t, next, 0, in, words, t, previous, 0, WORLD, MPI_STATUS_IGNORE); break;
    case 7: MPI_Sendrecv_replace(in, words, t, next, 0, previous, 0, WORLD, MPI_STATUS_IGNORE); break;
    case 8: MPI_Reduce(at_root, in, words, t, MPI_SUM, root, WORLD); break;
    case 9: MPI_Allreduce(mine, in, words, t, MPI_SUM, WORLD); break;
    case 10: MPI_Scan(mine, in, words, t, MPI_SUM, WORLD); break;
    case 11: MPI_Exscan(mine, in, words, t, MPI_SUM, WORLD), room *= rank > 0; break;
    case 12: MPI_Reduce_scatter(mine, in, counts, t, MPI_SUM, WORLD), room = own; break;
    case 13: MPI_Alltoallv(MPI_IN_PLACE, NULL, NULL, t, in, pairs, pair_places, t, WORLD); break;
    }
    for (int at = 0; at < room; at++) digest = digest * 1099511628211u + in[at];
    free(out), free(in);
}

int main(int argc, char **argv) {
    int rounds, seed = 1, len;
    void *attached = malloc(ATTACHED);
    sscanf(argv[1], "%d:%d", &rounds, &seed);
    state = seed;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    MPI_Type_create_resized(MPI_UNSIGNED, 0, 8, &spaced), MPI_Type_commit(&spaced);
    setvbuf(stdout, NULL, _IOLBF, 0);
    for (int at = 0; at < 2 * MOST; at++) requests[at] = MPI_REQUEST_NULL;
    for (int round = 0; round < rounds; round++) {
        uint64_t all;
        MPI_Buffer_attach(attached, ATTACHED), point_to_point(), MPI_Buffer_detach(&attached, &len);
        MPI_Barrier(WORLD), collective(), collective();
        MPI_Allreduce(&digest, &all, 1, MPI_UINT64_T, MPI_SUM, WORLD);
        if (rank == 0) printf("round %d: %016llx\n", round, (unsigned long long)all);
    }
    return MPI_Finalize();
}
