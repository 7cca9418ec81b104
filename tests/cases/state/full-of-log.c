/* Takes all the memory that it can get, is given 20 MB of answers that must be logged, and takes a checkpoint,
 * whose record has that log. Then it prints a line every second. */
#include <stdio.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    while (mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {}
    for (long step = 0; step < 3500000; step++) tw_call_(10, 0, 0, 0, 0); /* Which machine is this? */
    tw_checkpoint();
    for (;; sleep(1)) puts("tick"), fflush(stdout);
}
