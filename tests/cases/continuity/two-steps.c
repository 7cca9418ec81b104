// Fills 100 MiB with what no disk can shrink, waits, and asks for 80 MiB more. Status 3 means a refusal.
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    volatile unsigned long *words = malloc(100 << 20);
    for (long at = 100 << 17; at--;) words[at] = at * 0x9e3779b97f4a7c15;
    sleep(8);
    void *volatile more = malloc(80 << 20);
    return more ? 0 : 3;
}
