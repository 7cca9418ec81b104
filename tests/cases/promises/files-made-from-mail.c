/* Rank 0 writes what rank 1 sends into a file, and says so. Rank 1 then fails if it is moved. */
#include <stdio.h>
#include <unistd.h>
#include <tidewater.h>

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

int main(void) {
    int number;
    if (tw_rank() == 1) {
        for (number = 0; number < 100; number++) tw_send(0, &number, sizeof number);
        tw_recv_from(0, &number, sizeof number, NULL);
        int64_t here = machine();
        dprintf(1, "rank 1 is waiting\n");
        while (machine() == here) usleep(10000);
        return 3;
    }
    FILE *file = fopen("result", "w");
    while (!tw_recv_from(1, &number, sizeof number, NULL) && number < 99) fprintf(file, "%d\n", number);
    fclose(file);
    tw_send(1, &number, sizeof number);
    sleep(1000);
}
