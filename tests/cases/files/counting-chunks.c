/* counting-chunks MIB ENDING: rank 0 fills each MiB of a file with its number, and never maps it. It then counts for ever, and
 * writes each number at both ends of the file before it prints it. If ENDING is `failure`, rank 1 fails once it has been moved. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidewater.h>
#include <unistd.h>

static char part[1 << 20];

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

int main(int argc, char **argv) {
    if (tw_rank()) {
        if (strcmp(argv[2], "failure")) pause();
        tw_recv_from(0, part, 1, NULL);
        int64_t here = machine();
        tw_send(0, "", 1);
        while (machine() == here) usleep(10000);
        return 3;
    }
    long mib = atol(argv[1]), file = creat("result", 0644);
    for (int nth = 1; nth <= mib; nth++)
        if (write(file, memset(part, nth, sizeof part), sizeof part) != sizeof part) return 1;
    if (!strcmp(argv[2], "failure")) tw_send(1, "", 1), tw_recv_from(1, part, 1, NULL);
    for (long count = 1;; count++) {
        if (pwrite(file, &count, 8, 0) != 8 || pwrite(file, &count, 8, (mib << 20) - 8) != 8) return 1;
        dprintf(1, "%ld\n", count);
        usleep(2000);
    }
}
