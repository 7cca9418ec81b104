/* brim SECONDS QUOTA: joins some short children, and at once spawns until it is refused, again and again.
 * It is its tenant's only thread, so it must get QUOTA - 1 children each time. It prints how many it got.
 *
 * brim 0 MIB: only holds that much memory, until it is cancelled. */
#include <stdio.h>
#include <time.h>
#include <unistd.h>

#include "tidewater.h"

static int64_t end_at_once(void *argument, size_t len) { return 0; }

static int64_t await_word(void *argument, size_t len) { return tw_recv_from(tw_parent(), &len, sizeof len, NULL); }

int main(int argc, char **argv) {
    tw_main();
    static tw_thread kids[4096];
    int64_t result, count;
    if (!atol(argv[1])) {
        char *volatile heap = malloc(atol(argv[2]) << 20);
        if (heap) memset(heap, 1, atol(argv[2]) << 20);
        return sleep(1000);
    }
    for (time_t end = time(NULL) + atol(argv[1]); time(NULL) < end;) {
        for (int round = 0; round < 10; round++) {
            for (count = 0; count < 4 && tw_spawn(end_at_once, "", 0, &kids[count]) == TW_OK;) count++;
            while (count) if (tw_join(kids[--count], &result)) return 9;
        }
        while (count < 2 * atol(argv[2]) && tw_spawn(await_word, "", 0, &kids[count]) == TW_OK) count++;
        printf("%ld\n", count), fflush(stdout);
        for (int i = 0; i < count; i++) tw_send(kids[i], "", 1);
        while (count) if (tw_join(kids[--count], &result)) return 9;
    }
}
