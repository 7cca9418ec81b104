/* mailboxes CHILDREN SECONDS: rank 0 fills rank 1's inbox, and then spawns children that each leave it one more message.
 * Rank 1 reads them all after so many seconds. With 0 seconds it first waits for a word that comes after the last child. */

#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char block[1 << 20];

static int64_t send_and_exit(void *size, size_t len) {
    return tw_port_send(0, 1, block, *(size_t *)size);
}

int main(int argc, char **argv) {
    tw_main();
    long children = atol(argv[1]), seconds = atol(argv[2]);
    if (tw_me() == 0) {
        for (long count = 0; count < children; count++) {
            size_t size = count < 16 ? sizeof block : 1000;
            tw_thread child;
            if (tw_spawn(send_and_exit, &size, sizeof size, &child)) return 3;
            tw_join(child, &(int64_t){0});
        }
        return seconds ? 0 : tw_port_send(1, 1, block, 1);
    }
    if (seconds) sleep(seconds);
    else tw_port_recv(1, TW_ANYONE, TW_FOREVER, block, 1, NULL);
    for (long count = 0; count < children; count++)
        if (tw_port_recv(0, TW_ANYONE, TW_FOREVER, block, sizeof block, NULL)) return 4;
    return 0;
}
