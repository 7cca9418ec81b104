/* mapped SECONDS INPUT: discards and resizes mappings for ever more rounds, and checks every byte.
 * Byte i of the input is i * 7 % 251 + 1, so none is 0. The status is the line that found a fault. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "tidewater.h"

#define PAGE 4096
#define PAGES 256
#define LEN (PAGES * PAGE)
#define MUST(holds) if (!(holds)) return __LINE__

static int is_file(const unsigned char *bytes, long len) {
    for (long i = 0; i < len; i++)
        if (bytes[i] != i * 7 % 251 + 1) return 0;
    return 1;
}

int main(int argc, char **argv) {
    tw_main();
    int input = open(argv[2], O_RDONLY), own = open("/tmp/own", O_RDWR | O_CREAT, 0600), both = PROT_READ | PROT_WRITE;
    unsigned char *shared = mmap(0, LEN, PROT_READ, MAP_PRIVATE, input, 0), want[PAGES] = {0};
    MUST(write(own, shared, LEN) == LEN);
    unsigned char *copies[] = {shared, mmap(0, LEN, both, MAP_PRIVATE, input, 0), mmap(0, LEN, PROT_READ, MAP_PRIVATE, own, 0)};
    unsigned char *plain = mmap(0, LEN, both, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    srand(tw_me());
    for (long end = time(0) + atol(argv[1]); time(0) < end; usleep(20000)) {
        long page = rand() % PAGES, pages = 1 + rand() % (PAGES - page);
        madvise(copies[rand() % 3] + page * PAGE, pages * PAGE, MADV_DONTNEED);
        for (int i = 0; i < 3; i++) MUST(is_file(copies[i], LEN));

        /* Growing a mapping of a file may be refused, but must not show zeros. */
        unsigned char *part = mmap(0, PAGE, rand() % 2 ? both : PROT_READ, MAP_PRIVATE, rand() % 2 ? own : input, 0);
        unsigned char *grown = mremap(part, PAGE, LEN, MREMAP_MAYMOVE);
        MUST(grown == MAP_FAILED ? is_file(part, PAGE) : is_file(grown, LEN));
        grown == MAP_FAILED ? munmap(part, PAGE) : munmap(grown, LEN);

        /* Anonymous pages that were given up stay zeros, though an older checkpoint has them. */
        int value = 0, choice = rand() % 8;
        if (choice < 5) memset(plain + page * PAGE, value = 1 + rand() % 255, pages * PAGE);
        else if (choice < 7 || !page) madvise(plain + page * PAGE, pages * PAGE, MADV_DONTNEED);
        else {
            plain = mremap(mremap(plain, LEN, page * PAGE, 0), page * PAGE, LEN, MREMAP_MAYMOVE), pages = PAGES - page;
            MUST(plain != MAP_FAILED);
        }
        memset(want + page, value, pages);
        if (rand() % 20 == 0) tw_checkpoint();
        for (long i = 0; i < LEN; i++) MUST(plain[i] == want[i / PAGE]);
    }
    puts("right");
}
