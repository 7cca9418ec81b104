/* Prints the bounds of types with empty or padded members, what two elements of one send, and the sizes of some ranges of ranks. */
#include <mpi.h>
#include <stdio.h>

static void show(const char *name, MPI_Datatype type) {
    MPI_Aint lower, extent;
    MPI_Type_get_extent(type, &lower, &extent);
    printf("%s %ld %ld\n", name, (long)lower, (long)extent);
}

static MPI_Datatype pair(MPI_Datatype first, MPI_Aint first_at, MPI_Datatype second, MPI_Aint second_at) {
    MPI_Datatype type;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){first_at, second_at}, (MPI_Datatype[]){first, second}, &type);
    MPI_Type_commit(&type);
    return type;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Datatype empty, marks, type;
    MPI_Type_contiguous(0, MPI_DOUBLE, &empty);
    MPI_Type_create_resized(empty, 0, 4, &marks);
    show("after", pair(MPI_INT, 0, empty, 32));
    show("before", pair(empty, 0, MPI_INT, 32));
    MPI_Type_create_hvector(3, 1, 16, empty, &type), show("hvector", type);
    MPI_Type_create_hindexed(1, (int[]){2}, (MPI_Aint[]){8}, empty, &type), show("hindexed", type);
    show("marks", pair(MPI_INT, 0, marks, 32));
    show("padded", pair(MPI_CHAR, 0, pair(MPI_CHAR, 1, MPI_DOUBLE, 8), 0));

    int sent[32], got[2], size;
    for (int at = 0; at < 32; at++) sent[at] = at;
    MPI_Sendrecv(sent, 2, pair(MPI_INT, 0, empty, 32), 0, 0, got, 2, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    printf("received %d %d\nranges", got[0], got[1]);

    MPI_Group self, part;
    MPI_Comm_group(MPI_COMM_SELF, &self);
    int ranges[][3] = {{0, -1, 2}, {0, 1, -2}, {0, 1, 2}, {0, -1, -2}};
    for (int nth = 0; nth < 4; nth++) MPI_Group_range_incl(self, 1, ranges + nth, &part), MPI_Group_size(part, &size), printf(" %d", size);
    puts("");
    return MPI_Finalize();
}
