/* Spawns and joins waves of short children, and prints the sum of their results. */
#include <stdio.h>
#include <tidewater.h>

static int64_t child(void *argument, size_t len) {
    for (volatile long spin = 0; spin < 500000; spin++) {}
    return *(long *)argument;
}

int main(void) {
    tw_main();
    long sum = 0;
    for (long first = 0; first < 8000; first += 4) {
        tw_thread children[4];
        int64_t result;
        for (long number = first; number < first + 4; number++)
            if (tw_spawn(child, &number, sizeof number, &children[number - first])) return 3;
        for (int nth = 0; nth < 4; nth++) {
            if (tw_join(children[nth], &result)) return 4;
            sum += result;
        }
    }
    printf("%ld\n", sum);
}
