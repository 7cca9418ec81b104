/* sparse STEPS: keeps many mappings and a file, and does one thing to one of them at each step, so
 * that most of its pages lie untouched at any time. It checks all that it reads, and prints `intact`. */

#define _GNU_SOURCE
#include "common.h"
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <tidewater.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, AREAS = 24, MOST_PAGES = 512, FILE_PAGES = 256 };
enum { PLAIN = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };

/* Every word of a page holds its stamp. The first area is the one that `sbrk` gives. */
static struct area {
    uint64_t (*page)[WORDS], pages, stamp[MOST_PAGES];
} areas[AREAS];
static uint64_t file_stamp[FILE_PAGES], dice;

static uint64_t below(uint64_t bound) { return (dice = mix(dice)) % bound; }

static void require(int holds, const char *what) {
    if (!holds) fprintf(stderr, "%s went wrong\n", what), exit(1);
}

static void check(struct area *area, uint64_t from, uint64_t to, uint64_t stride) {
    for (; from < to; from += stride)
        for (int word = 0; word < WORDS; word += 73)
            require(area->page[from][word] == area->stamp[from], "reading a page");
}

static void fill(struct area *area, uint64_t from, uint64_t to) {
    for (; from < to; from++) {
        area->stamp[from] = dice = mix(dice);
        for (int word = 0; word < WORDS; word++) area->page[from][word] = dice;
    }
}

static void zeroed(struct area *area, uint64_t from, uint64_t to) {
    memset(&area->stamp[from], 0, 8 * (to - from));
}

static void map(struct area *area) {
    area->pages = 2 + below(MOST_PAGES - 2);
    area->page = mmap(NULL, area->pages * PAGE, PLAIN, PRIVATE, -1, 0);
    require(area->page != MAP_FAILED, "mmap");
    zeroed(area, 0, area->pages);
    fill(area, 0, area->pages * 3 / 4);
}

static void resize(struct area *area, uint64_t pages) {
    if (area == areas) require(sbrk((pages - area->pages) * PAGE) != (void *)-1, "sbrk");
    else area->page = mremap(area->page, area->pages * PAGE, pages * PAGE, MREMAP_MAYMOVE);
    require(area->page != MAP_FAILED, "mremap");
    if (pages > area->pages) zeroed(area, area->pages, pages);
    area->pages = pages;
}

static void step(int file) {
    struct area *area = &areas[below(AREAS)];
    uint64_t from = below(area->pages - 1), to = from + 2 + below(area->pages - from - 1);
    uint64_t bytes = (to - from) * PAGE, in_file = below(FILE_PAGES - 1);
    void *start = area->page[from];
    struct iovec ends[2] = {{start, PAGE}, {area->page[to - 1], PAGE}};
    switch (below(11)) {
    case 0: return check(area, from, to, 1 + below(9));
    case 1: return fill(area, from, from + 2);
    case 2: return require(!madvise(start, bytes, MADV_DONTNEED), "madvise"), zeroed(area, from, to);
    case 3: return resize(area, 2 + below(MOST_PAGES - 2));
    case 4:
        if (area != areas) require(!munmap(area->page, area->pages * PAGE), "munmap"), map(area);
        return;
    case 5:
        require(mmap(start, bytes, PLAIN, PRIVATE | MAP_FIXED, -1, 0) == start, "a fixed mmap");
        return zeroed(area, from, to);
    case 6:
        require(!mprotect(start, bytes, PROT_NONE), "mprotect");
        usleep(5000);
        return require(!mprotect(start, bytes, PLAIN), "mprotect");
    case 7:
        require(pwritev(file, ends, 2, in_file * PAGE) == 2 * PAGE, "pwritev");
        file_stamp[in_file] = area->stamp[from], file_stamp[in_file + 1] = area->stamp[to - 1];
        return;
    case 8:
        require(preadv(file, ends, 2, in_file * PAGE) == 2 * PAGE, "preadv");
        area->stamp[from] = file_stamp[in_file], area->stamp[to - 1] = file_stamp[in_file + 1];
        return;
    case 9: return check(area, from, from + 1, 1);
    case 10: return below(4) ? (void)0 : tw_checkpoint();
    }
}

int main(int count, char **args) {
    int file = open("/tmp/pages", O_RDWR | O_CREAT, 0600);
    require(count == 2 && !ftruncate(file, FILE_PAGES * PAGE), "starting");
    dice = rank();
    sbrk(-(uintptr_t)sbrk(0) % PAGE);
    areas[0].page = sbrk(0);
    resize(areas, MOST_PAGES), fill(areas, 0, MOST_PAGES);
    for (int nth = 1; nth < AREAS; nth++) map(&areas[nth]);
    tw_checkpoint();
    for (int left = atoi(args[1]); left > 0; left--) step(file), usleep(2000);
    for (int nth = 0; nth < AREAS; nth++) check(&areas[nth], 0, areas[nth].pages, 1);
    return write(1, "intact\n", 7) != 7;
}
