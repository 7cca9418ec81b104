/* Waits until the tenant's quota has been raised, however long that takes. */
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static void barrier(void) {
    const size_t bytes = 160 << 20;
    void *room;
    puts("at the barrier");
    fflush(stdout);
    while ((room = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) == MAP_FAILED) usleep(300000);
    munmap(room, bytes);
}
