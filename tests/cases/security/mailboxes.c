/* Fills rank 1's inbox, and then spawns children that each leave it one more message. It reads none. */

#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char block[1 << 20];

static int64_t send_and_exit(void *size, size_t len) {
    return tw_port_send(0, 1, block, *(size_t *)size);
}

int main(void) {
    tw_main();
    for (int count = 0; tw_me() == 0; count++) {
        size_t size = count < 16 ? sizeof block : 1000;
        tw_thread child;
        if (tw_spawn(send_and_exit, &size, sizeof size, &child)) usleep(10000);
        else tw_join(child, &(int64_t){0});
    }
    for (;;) sleep(1000);
}
