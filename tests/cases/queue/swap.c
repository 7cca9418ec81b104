// Each of two ranks takes its memory, waits, and then swaps a part of it with the other, in pieces.
#include <tidewater.h>
#include <unistd.h>
int main(void) {
    char *data = calloc(68, 1 << 20);
    if (!data) return 3;
    sleep(5);
    for (int i = 0; i < 480; i++) if (tw_send(!tw_rank(), data, 64 << 10)) return 4;
    for (int i = 0; i < 480; i++) if (tw_recv_from(!tw_rank(), data, 64 << 10, NULL)) return 5;
}
