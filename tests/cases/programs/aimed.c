/* aimed rank: rank 1 reads a variable of rank 0 by its address.
 * aimed holes: makes 30,000 holes in its memory, and counts those that fault, before and after a checkpoint. Then it fills them again.
 * aimed long COUNT MIB: the same for so many holes of that length, which it leaves. */
#include "tidewater.h"
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { HOLES = 30000, PAGE = 4096 };
static sigjmp_buf back;
static void on_fault(int signal) { siglongjmp(back, 1); }

static void count(volatile char *pages) {
    static int faults, kept, nth;
    for (faults = kept = nth = 0; nth < HOLES; nth++) {
        kept += pages[2L * nth * PAGE] == 1;
        if (sigsetjmp(back, 1)) faults++;
        else (void)pages[(2L * nth + 1) * PAGE];
    }
    printf("%d fault, and %d are kept\n", faults, kept), fflush(stdout);
}

static void count_long(volatile char *area, long holes, long bytes) {
    static int faults, nth;
    for (faults = nth = 0; nth < holes; nth++) {
        if (sigsetjmp(back, 1)) faults++;
        else (void)area[nth * bytes + bytes / 2];
    }
    printf("%d fault\n", faults), fflush(stdout);
}

int main(int argc, char **argv) {
    volatile char own = 7, *wild = &own;
    if (*argv[1] == 'l') {
        long holes = atol(argv[2]), bytes = atol(argv[3]) << 20;
        char *area = mmap(NULL, holes * bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        signal(SIGSEGV, on_fault);
        for (long nth = 0; nth < holes; nth++) munmap(area + nth * bytes + PAGE, bytes - PAGE);
        return count_long(area, holes, bytes), tw_checkpoint(), sleep(4), count_long(area, holes, bytes), 0;
    }
    if (*argv[1] == 'h') {
        int flags = MAP_PRIVATE | MAP_ANONYMOUS;
        char *pages = mmap(NULL, (2L * HOLES + 1) * PAGE, PROT_READ | PROT_WRITE, flags, -1, 0);
        signal(SIGSEGV, on_fault);
        for (long nth = 0; nth < HOLES; nth++) pages[2 * nth * PAGE] = 1, munmap(pages + (2 * nth + 1) * PAGE, PAGE);
        count(pages), tw_checkpoint(), sleep(4), count(pages);
        for (long nth = 0; nth < HOLES; nth++) mmap(pages + (2 * nth + 1) * PAGE, PAGE, PROT_READ | PROT_WRITE, flags | MAP_FIXED, -1, 0);
        return count(pages), 0;
    }
    if (tw_rank() == 0) tw_send(1, &wild, sizeof wild);
    tw_recv_from(!tw_rank(), &wild, sizeof wild, NULL);
    return tw_rank() == 1 && (printf("%d\n", *wild) < 0 || tw_send(0, &wild, sizeof wild));
}
