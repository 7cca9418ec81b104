/* Each rank spawns a thread, and prints its answer or why it was refused. */

#include <mpi.h>
#include <stdio.h>
#include <tidewater.h>

static int64_t answer(void *argument, size_t len) { return 42; }

int main(int argc, char **argv) {
    tw_main();
    MPI_Init(&argc, &argv);
    tw_thread child;
    int64_t result;
    char why[200];
    if (tw_spawn(answer, "", 0, &child) == TW_OK && tw_join(child, &result) == TW_OK) {
        printf("%d\n", (int)result);
    } else {
        tw_refusal(why, sizeof why);
        puts(why);
    }
    return MPI_Finalize();
}
