/* Prints the processor's clock, which no replay repeats. With arguments, each rank first takes over half of a worker's mappings, and rank 0 fills MIB too.
   It then reads the clock, says that it is ready, and prints what it read only after SECONDS. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
#include <sys/prctl.h>

/* Asks for the machine's own counter, whose readings escape the log. */
__attribute__((constructor)) static void use_native_counter(void) { prctl(PR_SET_TSC, PR_TSC_ENABLE); }

#define GUARDS 17000

char *volatile heap;

int main(int argc, char **argv) {
    if (argc == 1) return printf("%llu\n", __rdtsc()) < 0;
    char *pages = mmap(NULL, 2 * GUARDS * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (long at = 0; at < GUARDS; at++)
        if (mprotect(pages + 2 * at * 4096, 4096, PROT_NONE)) return 4;
    long bytes = tw_me() ? 1 : atol(argv[1]) << 20;
    memset(heap = malloc(bytes), 1, bytes);
    unsigned long long clock = __rdtsc();
    puts("ready"), fflush(stdout);
    for (time_t end = time(NULL) + atol(argv[2]); time(NULL) < end;) sleep(1);
    printf("%llu\n", clock);
}
