// young-ring STEPS HABITS: ranks pass sums of their clocks round a ring, and each writes every 64th in its output and in a file.
// Each line has the sum before it, so a history that was taken back shows. In HABITS, c has rank 1 checkpoint at once,
// m grows and shrinks memory, f makes the file a large one, and s spawns a child late.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>

enum { MIB = 1 << 20 };

static int64_t child(void *argument, size_t len) { return argument ? len : 0; }

int main(int count, char **args) {
    tw_main();
    unsigned long me = tw_rank(), size = tw_size(), steps = atol(args[1]), sent = 0, heard = 0, shown = 0, word;
    char name[24], *habits = args[count - 1], *volatile heap = memset(malloc(24 * MIB), 1, 24 * MIB), *volatile more = 0;
    sprintf(name, "%lu", me);
    FILE *file = fopen(name, "w");
    for (int nth = 0; strchr(habits, 'f') && nth < 50; nth++) fwrite(heap, MIB, 1, file);
    if (strchr(habits, 'c') && me == 1) tw_checkpoint();
    for (unsigned long step = 1; step <= steps; step++) {
        struct timespec now = {0};
        if (step % 16 == 0) clock_gettime(CLOCK_REALTIME, &now);
        if (getrandom(&word, 8, 0) != 8) return 2;
        word += now.tv_nsec + heard, sent = sent * 31 + word;
        if (tw_send((me + 1) % size, &word, 8) || tw_recv_from((me + size - 1) % size, &word, 8, NULL)) return 3;
        heard = heard * 31 + word;
        for (volatile int left = 100000; left; left--) {}
        if (step % 64) continue;
        for (int nth = 0; nth < 2; nth++) fprintf(nth ? file : stdout, "%lu %lu %lu %lu %lu\n", me, step, shown, sent, heard);
        fflush(NULL), shown = sent;
        if (strchr(habits, 'm') && step % 1024 == 0) more = more ? free(more), NULL : memset(malloc(40 * MIB), 1, MIB);
        if (strchr(habits, 's') && step == steps / 256 * 192) {
            tw_thread id;
            int64_t result;
            if (tw_spawn(child, name, 5, &id) || tw_join(id, &result) || result != 5) return 4;
        }
    }
}
