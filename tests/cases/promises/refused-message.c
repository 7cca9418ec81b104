/* Each of two ranks writes a file and says so. Rank 1, which has 300 MiB, is then sent a message of 110 MiB. */
#include <stdio.h>
#include <tidewater.h>

char *volatile heap;

int main(void) {
    char name[32];
    sprintf(name, "result-%d", (int)tw_rank());
    FILE *file = fopen(name, "w");
    if (!file || fputs("hours of work\n", file) < 0 || fclose(file)) return 2;
    puts("written"), fflush(stdout);
    size_t bytes = (tw_rank() ? 300 : 110) << 20;
    if (!(heap = malloc(bytes))) return 3;
    tw_checkpoint();
    if (tw_rank()) return tw_send(0, "", 0) || tw_recv_from(0, heap, bytes, NULL);
    return tw_recv_from(1, NULL, 0, NULL) || tw_send(1, heap, bytes) || tw_recv_from(1, NULL, 0, NULL);
}
