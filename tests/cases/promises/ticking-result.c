/* Fills 200 MiB, writes a small file, and says so. Then it prints the time again and again, unless it has an argument. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
    volatile unsigned long *heap = malloc(200 << 20);
    for (unsigned long i = 0; i < (200 << 20) / sizeof *heap; i++) heap[i] = i * 0x9e3779b97f4a7c15;
    if (write(open("result", O_WRONLY | O_CREAT, 0644), "42\n", 3) != 3) return 1;
    dprintf(1, "written\n");
    for (struct timespec now;; usleep(20000))
        if (argc == 1 && !clock_gettime(CLOCK_REALTIME, &now)) dprintf(1, "%ld\n", now.tv_nsec);
}
