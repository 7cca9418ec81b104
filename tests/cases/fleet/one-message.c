/* Rank 0 sends a byte and exits, and rank 1 receives it and exits. Arguments: the seconds that each sleeps first, and whether to save. */
#include <stdlib.h>
#include <tidewater.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char byte = 7;
    if (argc > 3) tw_checkpoint();
    sleep(atoi(argv[1 + tw_rank()]));
    return tw_rank() ? tw_recv_from(0, &byte, 1, NULL) : tw_send(1, &byte, 1);
}
