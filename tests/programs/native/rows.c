/* rows COUNT THEN: each rank appends COUNT rows to `rows-RANK.csv`, takes a checkpoint, and
 * prints a line. THEN is `exit`, `spin`, or `fail`: rank 0 fails once the others have got that far. */

#include <assert.h>
#include <stdio.h>
#include <tidewater.h>

int main(int argc, char **argv) {
    char name[40];
    int rank = tw_me();
    snprintf(name, sizeof name, "rows-%d.csv", rank);
    FILE *file = fopen(name, "a");
    for (int row = 0; row < atoi(argv[1]); row++) fprintf(file, "%d,%d\n", rank, row);
    fflush(file);
    tw_checkpoint();
    puts("saved");
    fflush(stdout);
    if (strcmp(argv[2], "exit") == 0) return 0;
    if (strcmp(argv[2], "fail") == 0) {
        if (rank > 0) tw_port_send(0, 0, "", 1);
        for (int other = 1; rank == 0 && other < tw_size(); other++)
            assert(tw_port_recv(0, other, TW_FOREVER, name, sizeof name, NULL) == TW_OK);
        if (rank == 0) return 3;
    }
    for (volatile int turn = 0;; turn = !turn) {}
}
