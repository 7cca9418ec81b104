/* Two ranks pass a byte back and forth for ever. */
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    for (char byte = 0;; usleep(2000))
        if (tw_send(1 - tw_rank(), &byte, 1) || tw_recv_from(1 - tw_rank(), &byte, 1, NULL)) return 3;
}
