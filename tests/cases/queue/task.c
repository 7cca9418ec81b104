// Does what its arguments say, in order. Each is a word and a number.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    int index = getenv("TIDEWATER_INDEX") ? atoi(getenv("TIDEWATER_INDEX")) : -1;
    for (int at = 1; at + 1 < count; at += 2) {
        const char *word = words[at];
        long number = atol(words[at + 1]);
        if (!strcmp(word, "sleep")) usleep(number * 1000);
        if (!strcmp(word, "spin")) for (volatile long left = number * 1000000; left; left--) {}
        if (!strcmp(word, "fail") && index % number == 0) return 10 + abs(index) % 100;
        if (!strcmp(word, "say")) {
            printf("task %d", index);
            if (number) fflush(stdout), usleep(number * 1000);
            printf(" rank %s\n", getenv("TIDEWATER_RANK"));
            fflush(stdout);
        }
        if (!strcmp(word, "write")) {
            char name[32];
            sprintf(name, number ? "own.%d" : "same", index);
            FILE *file = fopen(name, "w");
            if (fprintf(file, "%d", index) < 0 || fclose(file)) return 2;
        }
        if (!strcmp(word, "take") || !strcmp(word, "percent")) {
            long bytes = *word == 't' ? number << 20 : sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 100 * number;
            char *volatile heap = malloc(bytes);
            if (!heap) return 3;
            memset(heap, 1, bytes);
            if (*word == 'p') printf("%ld\n", bytes >> 20);
        }
    }
}
