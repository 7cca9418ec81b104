/* Keeps rewriting 8 MiB, so that no checkpoint can spare a move those pages. */
#include <string.h>
#include <unistd.h>

char hot[8 << 20];

int main(void) {
    for (int round = 1;; round++) {
        memset(hot, round | 1, sizeof hot);
        usleep(20000);
    }
}
