/* Fills a table, loads the library that is named, and then works in steps, which the library times.
 * With -DLIBRARY it is that library. It reads the time-stamp counter, or with -DBY_CLOCK the clock. */
#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <x86intrin.h>

static uint64_t now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

#ifdef LIBRARY
/* A very small library would be loaded at once. */
const char constants[1 << 20] = {1};

uint64_t ticks(void) {
#ifdef BY_CLOCK
    return now_ns();
#else
    return __rdtsc();
#endif
}
#else
enum { TABLE_BYTES = 400 << 20 };
char *table;

int main(int count, char **words) {
    table = memset(malloc(TABLE_BYTES), 1, TABLE_BYTES);
    void *library = count > 1 ? dlopen(words[1], RTLD_NOW) : NULL;
    if (!library) return 3;
    uint64_t (*ticks)(void) = dlsym(library, "ticks");
    for (;;) {
        printf("step at %lu\n", ticks());
        fflush(stdout);
        for (uint64_t end = now_ns() + 2000000000; now_ns() < end;)
            for (volatile int round = 0; round < 1000000; round++) {}
    }
}
#endif
