/* After 3 s, rank 0 sends rank 1 48 MiB, and then allocates 80 MiB. Rank 1 takes a checkpoint first, and then receives it all. */
#include <stdio.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

enum { MESSAGES = 48, FIRST_PORT = 16 };
static char message[1 << 20];

int main(void) {
    sleep(3);
    if (tw_rank() == 1) {
        tw_checkpoint();
        for (int i = 0; i < MESSAGES; i++)
            if (tw_port_recv(FIRST_PORT + i, 0, TW_FOREVER, message, sizeof message, NULL)) return 3;
        return 0;
    }
    for (int i = 0; i < MESSAGES; i++) tw_port_send(FIRST_PORT + i, 1, message, sizeof message);
    if (mmap(NULL, 80 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return perror("mmap"), 1;
    puts("done");
}
