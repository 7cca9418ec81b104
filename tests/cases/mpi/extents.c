// Prints the bounds of datatypes whose displacements are misaligned, and where two elements of one are read from.
#include <mpi.h>
#include <stdio.h>

static void show(const char *name, MPI_Datatype type) {
    MPI_Aint lower, extent;
    MPI_Type_get_extent(type, &lower, &extent);
    printf("%s %ld %ld\n", name, (long)lower, (long)extent);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Datatype odd, type, resized;
    MPI_Type_create_hvector(2, 1, 5, MPI_INT, &odd), show("hvector", odd);
    MPI_Type_create_hvector(3, 1, -9, MPI_DOUBLE, &type), show("backwards", type);
    MPI_Type_create_hvector(2, 1, 5, MPI_CHAR, &type), show("bytes", type);
    MPI_Type_create_hindexed(2, (int[]){1, 2}, (MPI_Aint[]){1, 11}, MPI_DOUBLE, &type), show("hindexed", type);
    MPI_Type_contiguous(3, odd, &type), show("contiguous", type);
    MPI_Type_vector(2, 1, 2, odd, &type), show("vector", type);
    MPI_Type_create_resized(MPI_INT, 0, 5, &resized);
    MPI_Type_create_hvector(2, 1, 6, resized, &type), show("resized", type);

    char from[32], to[16];
    for (int at = 0; at < 32; at++) from[at] = at;
    int position = 0;
    MPI_Type_commit(&odd);
    MPI_Pack(from, 2, odd, to, sizeof to, &position, MPI_COMM_WORLD);
    printf("packed %d %d %d %d\n", to[0], to[4], to[8], to[12]);
    MPI_Finalize();
}
