/* A heap that earns huge pages, and a list of what each small page of it must hold. Exits 1 at the first wrong word.
 *
 *   huge-heap reshape ROUNDS   changes parts of the heap in every way that cuts a huge page
 *   huge-heap sparse           for ever, writes one page in every 2 MiB and takes a checkpoint
 *   huge-heap thin             frees all but one page in every 2 MiB, prints where those are, and sleeps */
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <tidewater.h>
#include <unistd.h>

enum { PAGE = 4096, WORDS = PAGE / 8, SPAN = 512, PAGES = 24 * SPAN + 77, RW = PROT_READ | PROT_WRITE, OWN = MAP_PRIVATE | MAP_ANONYMOUS };

static uint64_t (*heap)[WORDS], versions[PAGES], last_version, dice = 1;

static void require(int holds, const char *what) {
    if (!holds) printf("wrong: %s\n", what), exit(1);
}

static long roll(long sides) { return ((dice = dice * 6364136223846793005 + 1442695040888963407) >> 33) % sides; }

static uint64_t word(long page, long nth) { return versions[page] * (2 * (page * WORDS + nth) + 1); }

static void write_pages(long first, long count, long stride) {
    for (long page = first; page < first + count; page += stride) {
        versions[page] = ++last_version;
        for (long nth = 0; nth < WORDS; nth++) heap[page][nth] = word(page, nth);
    }
}

static void check(int times, const char *after) {
    while (times--)
        for (long page = 0; page < PAGES; page++)
            for (long nth = 0; nth < WORDS; nth++) require(((volatile uint64_t *)heap[page])[nth] == word(page, nth), after);
}

static void reshape(int round) {
    long first = roll(PAGES - 4 * SPAN), count = 1 + roll(4 * SPAN), len = count * PAGE, all = (long)PAGES * PAGE;
    int status;
    switch (round % 7) {
    case 0:
        require(!munmap(heap + first, len) && mmap(heap + first, len, RW, OWN | MAP_FIXED, -1, 0) == heap + first, "munmap");
        memset(versions + first, 0, count * 8);
        break;
    case 1:
        require(!madvise(heap + first, len, MADV_DONTNEED), "madvise");
        memset(versions + first, 0, count * 8);
        break;
    case 2:
        require(!mprotect(heap + first, len, PROT_READ), "mprotect");
        check(10, "a read-only part");
        require(!mprotect(heap + first, len, PROT_NONE), "mprotect");
        tw_checkpoint();
        require(!mprotect(heap + first, len, RW), "mprotect");
        break;
    case 3:
        /* With a page in its way, it has to move. */
        mmap(heap + PAGES, PAGE, RW, OWN | MAP_FIXED_NOREPLACE, -1, 0);
        heap = mremap(heap, all, all + len, MREMAP_MAYMOVE);
        require(heap != MAP_FAILED && !heap[PAGES][0] && mremap(heap, all + len, all, 0) == heap, "mremap");
        break;
    case 4:
        if (!fork()) write_pages(first, count, 1), check(20, "a child's heap"), _exit(0);
        require(wait(&status) > 0 && !status, "fork");
        break;
    case 5:
        /* The kernel may drop pages of zeros when it splits a huge page. */
        memset(heap + first, 0, len), memset(versions + first, 0, count * 8);
        break;
    case 6:
        tw_checkpoint();
    }
    check(10, "a change");
    write_pages(first, count, 1);
    for (int nth = 0; nth < 30; nth++) write_pages(roll(PAGES), 1, 1), check(1, "one page's change");
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    heap = mmap(NULL, (long)PAGES * PAGE, RW, OWN, -1, 0);
    write_pages(0, PAGES, 1);
    puts("filled");
    if (!strcmp(argv[1], "reshape"))
        for (int round = 0; round < atoi(argv[2]); round++) reshape(round);
    if (!strcmp(argv[1], "sparse")) {
        char *scattered = mmap(NULL, 512 << 20, RW, OWN, -1, 0);
        for (long at = 0; at < 512 << 20; at += SPAN * PAGE) scattered[at] = 1;
        for (;; write_pages(roll(SPAN), PAGES - SPAN, SPAN)) tw_checkpoint(), puts("saved"), check(800, "sparse writes");
    }
    if (!strcmp(argv[1], "thin")) {
        check(800, "filling");
        for (long page = 0; page + SPAN <= PAGES; page += SPAN) munmap(heap + page + 1, (SPAN - 1) * PAGE), printf("kept %p\n", heap + page);
        puts("thinned"), sleep(600);
    }
    puts("right");
}
