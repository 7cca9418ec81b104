/* Writes a line in each file that its arguments name, and 64 MiB in `result`. It then prints until it is stopped. */
#include <stdio.h>
#include <unistd.h>

static void write_lines(const char *name, int count) {
    FILE *file = fopen(name, "w");
    while (count--) fputs("results\n", file);
    fclose(file);
}

int main(int count, char **names) {
    for (int i = 1; i < count; i++) write_lines(names[i], 1);
    write_lines("result", 1 << 23);
    for (puts("written");; usleep(100000)) puts("on"), fflush(stdout);
}
