/* Protects ten pages that lie apart, as the guards of ten stacks do, and then sleeps. */
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    char *pages = mmap(NULL, 21 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int at = 1; at < 21; at += 2) mprotect(pages + at * 4096, 4096, PROT_NONE);
    puts("ready");
    fflush(stdout);
    for (;;) sleep(1000);
}
