/* Sends three records without their first member, which is private. With an argument that is sent too. */
#include <mpi.h>
#include <stddef.h>
#include <stdio.h>

struct best { double value; int index; };
struct record { int private, id; struct best best; };

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Datatype best, record;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){offsetof(struct best, value), offsetof(struct best, index)},
                           (MPI_Datatype[]){MPI_DOUBLE, MPI_INT}, &best);
    MPI_Type_create_struct(2, (int[]){argc > 1 ? 2 : 1, 1}, (MPI_Aint[]){argc > 1 ? 0 : offsetof(struct record, id), offsetof(struct record, best)},
                           (MPI_Datatype[]){MPI_INT, best}, &record);
    MPI_Type_commit(&record);
    struct record sent[3] = {{0, 1, {1.5, 10}}, {0, 2, {2.5, 20}}, {0, 3, {3.5, 30}}}, got[3] = {0};
    MPI_Sendrecv(sent, 3, record, 0, 0, got, 3, record, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    for (int nth = 0; nth < 3; nth++) printf("%d %g %d;", got[nth].id, got[nth].best.value, got[nth].best.index);
    return MPI_Finalize();
}
