/* ring MIB ROUNDS PAUSE_MS [MORE_MIB]: each rank fills a heap, and in each round passes a word round the ring and changes a page.
   Half way it takes MORE_MIB too. It prints each round's word, and at the end checks its heap and leaves a file. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <tidewater.h>

int main(int argc, char **argv) {
    unsigned long pages = atol(argv[1]) << 8, rounds = atol(argv[2]), me = tw_me(), size = tw_size(), word, sum = 0;
    setvbuf(stdout, NULL, _IOLBF, 0);
    char name[32];
    sprintf(name, "rank-%lu", me);
    FILE *file = getenv("FILES") ? fopen(name, "w") : NULL;
    volatile unsigned long *heap = calloc(pages, 4096);
    if (!heap) return 3;
    for (unsigned long page = 0; page < pages; page++) sum += heap[page * 512] = page;
    puts("held");
    for (unsigned long round = 0; round < rounds; round++) {
        if (argc > 4 && round == rounds / 2) {
            char *volatile more = malloc(atol(argv[4]) << 20);
            if (!more) return 4;
            memset(more, 1, atol(argv[4]) << 20);
        }
        word = round * size + me;
        if (tw_send((me + 1) % size, &word, 8) || tw_recv_from((me + size - 1) % size, &word, 8, NULL)) return 5;
        if (word != round * size + (me + size - 1) % size) return 6;
        heap[round % pages * 512] += word, sum += word;
        if (file) fprintf(file, "%lu\n", round), fflush(file);
        printf("%lu %lu\n", me, round);
        tw_progress(1);
        usleep(atol(argv[3]) * 1000);
    }
    for (unsigned long page = 0; page < pages; page++) sum -= heap[page * 512];
    return sum ? 7 : 0;
}
