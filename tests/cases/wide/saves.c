// Writes a result, prints 4 MiB, and sleeps.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    // Output waits longer for its checkpoint if the heap is large. This is never touched.
    char *volatile heap = malloc(1000 << 20);
    FILE *result = fopen("result", "w");
    fputs("42\n", result);
    fclose(result);
    for (int i = 0; i < 1 << 18; i++) printf("%15d\n", i);
    fflush(stdout);
    sleep(600);
    return heap == NULL;
}
