/* sends-then-allocates SENT_MIB WANTED_MIB: rank 0 sends, hears that all has been received, and then allocates. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char part[1 << 16];

int main(int argc, char **argv) {
    int parts = 16 * atoi(argv[1]);
    if (tw_me() == 1) {
        for (int i = 0; i < parts; i++) tw_recv_from(0, part, sizeof part, NULL);
        tw_send(0, part, 1);
        return tw_recv_from(0, part, sizeof part, NULL);
    }
    for (int i = 0; i < parts; i++) tw_send(1, part, sizeof part);
    tw_recv_from(1, part, sizeof part, NULL);
    char *volatile memory = malloc((size_t)atoi(argv[2]) << 20);
    if (!memory) return 3;
    puts("allocated");
    return tw_send(1, part, 1);
}
