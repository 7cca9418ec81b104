// Four OS threads race to extend a hash chain, and print each link. No two runs print the same, so output
// of two histories cannot be spliced unnoticed. Usage: race LINKS PAUSE_US [FILE_MIB]
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 4, PAGES = 1024, WORDS = 512 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static uint64_t chain, links, wanted, pause_us, heap[PAGES][WORDS], sums[THREADS];
static FILE *copy;

static uint64_t mix(uint64_t a, uint64_t b) { return (a ^ b) * 0x9e3779b97f4a7c15 + 1; }

static void *work(void *argument) {
    uint64_t me = (uintptr_t)argument;
    for (;;) {
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        uint64_t race = mix(now.tv_nsec, me);
        // These are outside the lock, and a checkpoint or a move that misses one spoils the sum.
        for (uint64_t i = 0, at = race; i < 64; i++, sums[me]++) {
            at = mix(at, i);
            heap[(at >> 32) % PAGES][me * 8]++;
        }
        pthread_mutex_lock(&lock);
        int is_over = links == wanted;
        if (!is_over) {
            chain = mix(chain, race);
            printf("%lu %lx %lx\n", links, race, chain);
            fprintf(copy, "%lu %lx %lx\n", links++, race, chain);
            fflush(stdout);
            fflush(copy);
        }
        pthread_mutex_unlock(&lock);
        if (is_over) return NULL;
        if (pause_us) usleep(pause_us);
    }
}

int main(int count, char **words) {
    wanted = atol(words[1]);
    pause_us = atol(words[2]);
    const char *index = getenv("TIDEWATER_INDEX");
    char name[64];
    snprintf(name, sizeof name, "chain%s.txt", index ? index : "");
    copy = fopen(name, "w");
    pthread_t threads[THREADS];
    for (uintptr_t i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    for (int i = 0; i < THREADS; i++) {
        for (int page = 0; page < PAGES; page++) sums[i] -= heap[page][i * 8];
        if (sums[i]) return fprintf(stderr, "a write was lost\n"), 1;
    }
    if (count > 3) {
        FILE *large = fopen("large.bin", "w");
        for (long i = 0; i < atol(words[3]) << 17; i++) fwrite(&chain, 8, 1, large);
        fclose(large);
    }
    return fclose(copy) != 0;
}
