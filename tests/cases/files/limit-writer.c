/* Writes results in one of several ordinary ways, stops at the first refusal, and exits 0. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define MIB (1L << 20)
static char bytes[MIB];

static int create(const char *name) { return open(name, O_RDWR | O_CREAT, 0644); }

static long append(int file, long mib) {
    long done = 0;
    while (done < mib && write(file, bytes, MIB) == MIB) done++;
    return done;
}

int main(int count, char **words) {
    char *how = words[1], name[32];
    long n = atol(words[2]);
    memset(bytes, 7, MIB);
    if (write(create("summary"), "done\n", 5) != 5) return 1;
    if (!strcmp(how, "split")) { /* Appends to n files in turn. */
        int files[n];
        for (int i = 0; i < n; i++) sprintf(name, "part%d", i), files[i] = create(name);
        for (long i = 0; write(files[i % n], bytes, 50000) == 50000; i++) {}
    } else if (!strcmp(how, "tiles")) { /* Fills a file of n MiB in a random order. */
        int file = create("result");
        while (pwrite(file, bytes, MIB / 4, rand() % (4 * n) * (MIB / 4)) == MIB / 4) {}
    } else if (!strcmp(how, "slots")) { /* 50 MiB, and then a record of half a MiB in each MiB. */
        int file = create("result");
        for (long i = append(file, 50); i < n && pwrite(file, bytes, MIB / 2, i * MIB) > 0; i++) {}
    } else if (!strcmp(how, "map") || !strcmp(how, "unmapped")) { /* A sparse file of n MiB, with 1 MiB of data. */
        int file = create("result");
        if (ftruncate(file, n * MIB)) return 0;
        if (*how == 'u') return !append(file, 1);
        char *view = mmap(0, n * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        if (view != MAP_FAILED) memset(view, 7, MIB);
    } else if (!strcmp(how, "link")) { /* 30 MiB under n more names. */
        append(create("result"), 30);
        for (int i = 0; i < n && sprintf(name, "result%d", i) && !link("result", name); i++) {}
    } else { /* n MiB from front to back. */
        printf("%ld\n", append(create("result"), n));
        fflush(stdout);
        if (!strcmp(how, "stay")) sleep(3600);
    }
    return 0;
}
