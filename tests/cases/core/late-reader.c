/* Joins twelve children that send nothing, and takes a checkpoint so that they retire. Then it reads from each until there is no more. */
#include <stdio.h>
#include <time.h>
#include <unistd.h>
#include <tidewater.h>

static int64_t search(void *argument, size_t len) {
    for (clock_t began = clock(); clock() < began + CLOCKS_PER_SEC / 4;) {}
    return puts("searched") < 0;
}

int main(void) {
    tw_main();
    tw_thread children[12];
    int64_t result;
    for (int nth = 0; nth < 12; nth++)
        if (tw_spawn(search, NULL, 0, &children[nth])) return 2;
    for (int nth = 0; nth < 12; nth++)
        if (tw_join(children[nth], &result)) return 3;
    tw_checkpoint();
    sleep(1);
    time_t began = time(NULL);
    for (int nth = 0; nth < 12; nth++)
        if (tw_recv_from(children[nth], &result, sizeof result, NULL) == TW_OK) return 4;
    printf("%ld\n", time(NULL) - began);
}
