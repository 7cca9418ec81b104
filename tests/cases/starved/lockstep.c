/* Ranks that each compute for about 5 ms and then meet at a barrier, until they are cancelled. */
#include <mpi.h>
#include <stdint.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (volatile uint64_t result = 1;; MPI_Barrier(MPI_COMM_WORLD)) {
        uint64_t x = result;
        for (long i = 0; i < 3000000; i++) x = (x ^ x >> 29) * 0x9e3779b97f4a7c15 + i;
        result = x;
    }
}
