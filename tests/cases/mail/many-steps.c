/* Takes and frees buffers of many sizes, with work and a line of output between, and then waits for the moment in which its
 * node can be killed. It ends with a larger buffer than it began with. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    char *volatile buffer = NULL;
    setvbuf(stdout, NULL, _IOLBF, 0);
    for (int turn = 0; turn < 40; turn++) {
        free(buffer);
        if (!(buffer = malloc((size_t)(20 + turn * 37 % 180) << 20))) return 3;
        for (long step = 0; step < 50000000; step++) ((volatile char *)buffer)[step % 4096]++;
        printf("%d\n", turn);
    }
    puts("ready");
    sleep(10);
    free(buffer);
    return !(buffer = malloc(230 << 20));
}
