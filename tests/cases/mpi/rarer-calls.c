/* Checks calls and constants that few programs use. */
#include <assert.h>
#include <mpi.h>
#include <pthread.h>
#include <stddef.h>
#include <string.h>

enum { RANKS = 4, LONG = 100000 };
#define WORLD MPI_COMM_WORLD
static int me;

static void elements(void) {
    struct item { int number; double values[2]; } sent[3] = {0}, got[3];
    MPI_Datatype types[] = {MPI_INT, MPI_DOUBLE}, whole, part;
    MPI_Aint places[] = {0, offsetof(struct item, values)};
    MPI_Type_create_struct(2, (int[]){1, 2}, places, types, &whole), MPI_Type_commit(&whole);
    MPI_Type_create_struct(2, (int[]){1, 1}, places, types, &part), MPI_Type_commit(&part);
    MPI_Status status;
    int count;
    MPI_Sendrecv(sent, 2, whole, me, 0, got, 3, whole, me, 0, WORLD, &status);
    MPI_Get_elements(&status, whole, &count), assert(count == 6);
    MPI_Sendrecv(sent, 1, part, me, 0, got, 3, whole, me, 0, WORLD, &status);
    MPI_Get_elements(&status, whole, &count), assert(count == 2);
}

static void reductions(void) {
    struct { short value; int at; } shorts[] = {{me / 2, me}, {-me, me}};
    MPI_Allreduce(MPI_IN_PLACE, shorts, 2, MPI_SHORT_INT, MPI_MAXLOC, WORLD);
    assert(shorts[0].value == 1 && shorts[0].at == 2 && shorts[1].value == 0 && shorts[1].at == 0);
    struct { long double value; int at; } longs[] = {{1 - me / 2 * 1e-18L, me}, {me, me}};
    MPI_Allreduce(MPI_IN_PLACE, longs, 2, MPI_LONG_DOUBLE_INT, MPI_MINLOC, WORLD);
    assert(longs[0].value < 1 && longs[0].at == 2 && longs[1].value == 0 && longs[1].at == 0);
    int sums[] = {1, 2};
    MPI_Reduce_local((int[]){10, 20}, sums, 2, MPI_INT, MPI_SUM), assert(sums[0] == 11 && sums[1] == 22);
}

static void all_to_all(void) {
    int sent[RANKS][3], got[RANKS][2], ones[RANKS], twos[RANKS], from[RANKS], into[RANKS];
    MPI_Datatype strided[RANKS], ints[RANKS];
    for (int to = 0; to < RANKS; to++) {
        sent[to][0] = me, sent[to][1] = to, sent[to][2] = -to;
        ones[to] = 1, twos[to] = 2, from[to] = to * sizeof *sent, into[to] = to * sizeof *got, ints[to] = MPI_INT;
        MPI_Type_vector(2, 1, 1 + to % 2, MPI_INT, &strided[to]), MPI_Type_commit(&strided[to]);
    }
    MPI_Alltoallw(sent, ones, from, strided, got, twos, into, ints, WORLD);
    for (int rank = 0; rank < RANKS; rank++) assert(got[rank][0] == rank && got[rank][1] == (me % 2 ? -me : me));
}

static void groups(void) {
    MPI_Group all, odd, even, made;
    MPI_Comm part;
    int answer;
    MPI_Comm_group(WORLD, &all);
    MPI_Group_range_incl(all, 1, (int[][3]){{3, 0, -2}}, &odd), MPI_Group_difference(all, odd, &even);
    MPI_Group_union(odd, all, &made), MPI_Group_rank(made, &answer), assert(answer == "2130"[me] - '0');
    MPI_Group_compare(made, all, &answer), assert(answer == MPI_SIMILAR);
    MPI_Group_intersection(all, even, &made), MPI_Group_compare(made, even, &answer), assert(answer == MPI_IDENT);
    MPI_Group_compare(odd, even, &answer), assert(answer == MPI_UNEQUAL);
    if (me % 2) {
        MPI_Comm_create_group(WORLD, odd, 7, &part);
        answer = me, MPI_Bcast(&answer, 1, MPI_INT, 0, part), assert(answer == 3);
    }
}

static void persistent_sends(void) {
    static int sent[LONG], got[LONG], room[4 * LONG];
    MPI_Request synchronous, buffered;
    int is_done;
    MPI_Buffer_attach(room, sizeof room);
    MPI_Ssend_init(&me, 1, MPI_INT, me ^ 1, 1, WORLD, &synchronous);
    MPI_Bsend_init(sent, LONG, MPI_INT, me ^ 1, 2, WORLD, &buffered);
    for (int turn = 1; turn <= 3; turn++) {
        sent[LONG - 1] = turn, MPI_Start(&buffered), MPI_Wait(&buffered, MPI_STATUS_IGNORE), sent[LONG - 1] = 0;
        MPI_Start(&synchronous);
        MPI_Request_get_status(synchronous, &is_done, MPI_STATUS_IGNORE), assert(!is_done);
        MPI_Barrier(WORLD);
        MPI_Recv(got, LONG, MPI_INT, me ^ 1, 2, WORLD, MPI_STATUS_IGNORE), assert(got[LONG - 1] == turn);
        MPI_Recv(got, 1, MPI_INT, me ^ 1, 1, WORLD, MPI_STATUS_IGNORE), assert(*got == (me ^ 1));
        while (!is_done) MPI_Request_get_status(synchronous, &is_done, MPI_STATUS_IGNORE);
        MPI_Wait(&synchronous, MPI_STATUS_IGNORE);
    }
}

static void *ask_if_main(void *flag) { return MPI_Is_thread_main(flag), NULL; }

static void environment(void) {
    int flag, len, *value;
    char name[MPI_MAX_OBJECT_NAME];
    pthread_t other;
    MPI_Comm copy;
    MPI_Errhandler handler;
    ask_if_main(&flag), assert(flag);
    pthread_create(&other, NULL, ask_if_main, &flag), pthread_join(other, NULL), assert(!flag);
    MPI_Comm_get_attr(WORLD, MPI_HOST, &value, &flag), assert(flag && *value == MPI_PROC_NULL);
    MPI_Comm_get_attr(WORLD, MPI_IO, &value, &flag), assert(flag && *value == MPI_ANY_SOURCE);
    MPI_Comm_get_errhandler(WORLD, &handler), assert(handler == MPI_ERRORS_ARE_FATAL), MPI_Errhandler_free(&handler);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN), MPI_Comm_dup(WORLD, &copy);
    MPI_Comm_get_errhandler(copy, &handler), assert(handler == MPI_ERRORS_RETURN);
    MPI_Comm_set_name(copy, "copy"), MPI_Comm_get_name(copy, name, &len), assert(len == 4 && !strcmp(name, "copy"));
    MPI_Comm_get_name(WORLD, name, &len), assert(!strcmp(name, "MPI_COMM_WORLD"));
    assert(MPI_Pcontrol(1, "phase") == MPI_SUCCESS);
}

int main(int argc, char **argv) {
    int provided;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &provided);
    MPI_Comm_rank(WORLD, &me);
    elements(), reductions(), all_to_all(), groups(), persistent_sends(), environment();
    return MPI_Finalize();
}
