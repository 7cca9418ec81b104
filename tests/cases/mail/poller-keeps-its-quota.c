/* Rank 0 sends 100 MiB. Rank 1 polls for other mail for 25 seconds, allocates 28 MiB, and only then receives. */
#include <stdlib.h>
#include <tidewater.h>

static char message[1 << 18];
char *volatile heap;

int main(void) {
    if (tw_rank() == 1) {
        for (int nth = 0; nth < 25; nth++) tw_port_recv(17, 0, 1000000000, message, 1, NULL);
        if (!(heap = malloc(28 << 20))) return 3;
        free(heap);
    }
    for (int nth = 0; nth < 400; nth++)
        if (tw_rank() == 0 ? tw_send(1, message, sizeof message) : tw_recv_from(0, message, sizeof message, NULL)) return 4;
}
