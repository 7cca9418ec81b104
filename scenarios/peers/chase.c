/* chase KIND SECONDS: visits words of 1 GiB at random for twice that long, and times the second half.
 * Natively it asks for huge pages.
 *
 *   heap      each read gives the next one's address
 *   update    adds to words, several at a time
 *   a file    as `heap`, in a mapping of that file of random bytes */

#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

enum { BYTES = 1 << 30, WORDS = BYTES / 8 };

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static uint64_t mix(uint64_t number) { return number *= 0x9e3779b97f4a7c15, number ^ number >> 29; }

static double visit_ns(volatile uint64_t *words, int updates, double seconds) {
    uint64_t count = 0, last = 0;
    double began = now();
    while (now() < began + seconds)
        for (int nth = 0; nth < 100000; nth++, count++)
            if (updates) words[mix(count) % WORDS] += count;
            else last = words[(last + count * 0x9e3779b9) % WORDS];
    return (now() - began) * 1e9 / count;
}

int main(int argc, char **argv) {
    int updates = !strcmp(argv[1], "update"), is_file = !updates && strcmp(argv[1], "heap");
    uint64_t *words = is_file ? mmap(NULL, BYTES, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0)
                              : mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (words == MAP_FAILED) return perror("mmap"), 1;
    madvise(words, BYTES, MADV_HUGEPAGE);
    for (long nth = 0; nth < WORDS && !is_file; nth++) words[nth] = mix(nth);
    visit_ns(words, updates, atof(argv[2]));
    printf("visit_ns %f\n", visit_ns(words, updates, atof(argv[2])));
}
