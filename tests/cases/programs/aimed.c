/* aimed rank|holes: reads another rank's variable by its address, or the last of very many holes. */
#include "tidewater.h"
#include <sys/mman.h>

int main(int argc, char **argv) {
    volatile char own = 0, *wild = &own;
    if (*argv[1] == 'h') {
        wild = mmap(NULL, 20002 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (int nth = 0; nth < 10000; nth++) munmap((char *)(wild += 8192), 4096);
        return *wild;
    }
    if (tw_rank() == 0) tw_send(1, &wild, sizeof wild);
    tw_recv_from(!tw_rank(), &wild, sizeof wild, NULL);
    return tw_rank() == 1 && (*wild || tw_send(0, &wild, sizeof wild));
}
