/* forks SEED ROUNDS PAGES FORKS: changes its mappings at random, and checks every page against a model. With FORKS, its children do the
 * same to their copies while they take turns with it through pipes, under a timer. What it prints depends only on its arguments. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { AREAS = 8, MOST_PAGES = 4096, WORDS = 512 };
#define MUST(it) ((it) ? (void)0 : (dprintf(2, "line %d: %s: %m\n", __LINE__, #it), _exit(9)))

static struct area { uint64_t *at; size_t pages; int protection; uint32_t model[MOST_PAGES]; } areas[AREAS];
static uint64_t state, most_pages;
static volatile uint64_t *shared, ticks;

static uint32_t draw(void) { return (state = state * 6364136223846793005 + 1442695040888963407) >> 33; }
static void tick(int number) { ticks++; }
static void protect(struct area *it, int protection) { MUST(!mprotect(it->at, it->pages << 12, it->protection = protection)); }

static void fill(struct area *it, size_t page) {
    uint64_t value = it->model[page] = draw() % 8 ? draw() : 0;
    for (int word = 0; word < WORDS; word += 73) it->at[page * WORDS + word] = value * (word + 1);
}

static uint64_t check(struct area *it) {
    uint64_t sum = 0;
    for (size_t page = 0; it->protection && page < it->pages; sum = sum * 31 + it->model[page++])
        for (int word = 0; word < WORDS; word += 511)
            if (it->at[page * WORDS + word] != (uint64_t)it->model[page] * (word + 1))
                dprintf(2, "WRONG BYTE: page %zu of %zu has %lx for %x\n", page, it->pages, it->at[page * WORDS], it->model[page]), _exit(8);
    return sum;
}

static void change(void) {
    struct area *it = &areas[draw() % AREAS];
    size_t pages = 1 + draw() % most_pages;
    if (!it->pages) {
        it->at = mmap(0, pages << 12, it->protection = 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), it->pages = pages;
        MUST(it->at != MAP_FAILED);
        memset(it->model, 0, sizeof it->model);
        for (size_t page = 0, step = draw() % 4 ? 1 : 7; page < pages; page += step) fill(it, page);
    }
    size_t first = draw() % it->pages, count = 1 + draw() % (it->pages - first);
    if (it->protection != 3) protect(it, 3);
    switch (draw() % 48) {
    case 0: MUST(!munmap(it->at, it->pages << 12)), it->pages = 0; break;
    case 1: MUST(!madvise(it->at + first * WORDS, count << 12, MADV_DONTNEED)), memset(it->model + first, 0, count * 4); break;
    case 2:
        MUST((it->at = mremap(it->at, it->pages << 12, pages << 12, MREMAP_MAYMOVE)) != MAP_FAILED);
        while (it->pages < pages) it->model[it->pages++] = 0;
        it->pages = pages;
        break;
    case 3: case 4: protect(it, draw() % 2); break;
    case 5: while (count--) fill(it, first++); break;
    default: for (int nth = 0; nth < 8; nth++) fill(it, draw() % it->pages);
    }
}

static uint64_t step(void) { return change(), check(&areas[draw() % AREAS]); }

static uint64_t take_turns(int depth) {
    int down[2], up[2], status, turns = 1 + draw() % 4;
    uint64_t sum = 0, word = 0;
    MUST(!pipe(down) && !pipe(up));
    pid_t child = fork();
    MUST(child >= 0);
    for (state += !child; turns--; sum = sum * 7 + word) {
        if (!child) MUST(read(down[0], &word, 8) == 8 && shared[word % 4096] == word);
        word += step() + (!child && depth && draw() % 4 == 0 ? take_turns(depth - 1) : 0);
        usleep(2000);
        shared[word % 4096] = word;
        MUST(write(child ? down[1] : up[1], &word, 8) == 8);
        if (child) MUST(read(up[0], &word, 8) == 8 && shared[word % 4096] == word);
    }
    if (!child) _exit(sum % 7);
    MUST(waitpid(child, &status, 0) == child && status == (int)(sum % 7) << 8);
    close(down[0]), close(down[1]), close(up[0]), close(up[1]);
    return sum;
}

int main(int argc, char **argv) {
    state = atol(argv[1]), most_pages = atol(argv[3]);
    int forks = atoi(argv[4]);
    if (forks) {
        shared = mmap(0, 4096 * 8, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        signal(SIGALRM, tick);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 7000}, {0, 7000}}, NULL);
    }
    for (int round = 0; round < atoi(argv[2]); round++, usleep(10000)) dprintf(1, "%d %lx\n", round, forks ? take_turns(2) : step());
    for (int nth = 0; nth < AREAS; nth++) check(&areas[nth]);
    return forks && !ticks;
}
