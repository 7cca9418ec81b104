/* slow-move-fails-an-allocation FIRST SECONDS MORE: fills FIRST MiB, and after so long asks for MORE.
 *
 * It maps the memory itself, since malloc would ask again in other ways, and so fail only later. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static unsigned long *take(const char *mib) {
    void *words = mmap(NULL, atol(mib) << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (words == MAP_FAILED) perror("mmap"), exit(1);
    return words;
}

int main(int argc, char **argv) {
    unsigned long *first = take(argv[1]), count = atol(argv[1]) << 17;
    for (unsigned long i = 0; i < count; i++) first[i] = ~i * 0x9e3779b97f4a7c15;
    dprintf(1, "filled\n");
    sleep(atoi(argv[2]));
    take(argv[3]);
    for (unsigned long i = 0; i < count; i++)
        if (first[i] != ~i * 0x9e3779b97f4a7c15) return 2;
    printf("done\n");
}
