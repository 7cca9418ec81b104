/* scribbler ROUNDS [PAGES]: each round counts once in every page of 128 MiB, and waits for a checkpoint. Meanwhile
 * another pthread counts in so many random pages between naps. A table has each page's count too. */
#include <pthread.h>
#include <tidewater.h>
#include <unistd.h>

enum { PAGES = 32768, WORDS = 512 };
static volatile uint64_t *heap, counts[PAGES];
static volatile int is_saved;

static void count(size_t page) {
    heap[page * WORDS + page % WORDS]++;
    counts[page]++;
}

static void *scribble(void *pages) {
    for (; !is_saved; usleep(20000))
        for (size_t i = 0; i < (size_t)pages; i++) count((size_t)rand() % PAGES);
    return NULL;
}

int main(int argc, char **argv) {
    heap = calloc(PAGES, WORDS * sizeof *heap);
    for (int round = 0; round < atoi(argv[1]); round++) {
        pthread_t scribbler;
        for (size_t page = 0; page < PAGES; page++) count(page);
        is_saved = 0;
        if (argc > 2 && pthread_create(&scribbler, NULL, scribble, (void *)atol(argv[2]))) return 2;
        tw_checkpoint();
        is_saved = 1;
        if (argc > 2) pthread_join(scribbler, NULL);
        for (size_t page = 0; page < PAGES; page++)
            if (heap[page * WORDS + page % WORDS] != counts[page]) return printf("page %zu is wrong\n", page), 1;
        puts("ok");
        fflush(stdout);
        if (argc > 2) sleep(1);
    }
    return 0;
}
