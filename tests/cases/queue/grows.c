// Builds a list of so many MiB from small allocations, as most programs do, and ends. It rests so many ms after each MiB.
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    for (long left = atol(words[1]) << 4; left; left--) {
        char *volatile item = malloc(65000);
        if (!item) return 3;
        if (left % 16 == 0 && count > 2) usleep(1000 * atol(words[2]));
    }
}
