/* mapped-result sparse|write|store|read: maps a sparse result of 100 MiB, fills some or all of it, writes another, and prints how much was taken. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { MIB = 1 << 20, LENGTH = 100 * MIB + 5 };
static char ones[MIB];

int main(int argc, char **argv) {
    int file = open("mapped", O_RDWR | O_CREAT, 0644), other = open("other", O_WRONLY | O_CREAT, 0644);
    long taken = write(other, memset(ones, 1, MIB), 1);
    char *view = ftruncate(file, LENGTH) ? MAP_FAILED : mmap(0, LENGTH, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (view == MAP_FAILED) return perror("mapped"), 1;
    if (!strcmp(argv[1], "sparse")) {
        view[MIB] = view[50 * MIB - 1] = view[50 * MIB] = 1;
        if (pwrite(file, ones, 1, LENGTH - 1) != 1 || write(other, ones, MIB) != MIB) return perror("write"), 1;
        taken += 4 + MIB;
    }
    if (!strcmp(argv[1], "write")) while (taken < LENGTH && write(file, ones, MIB / 8) > 0) taken += MIB / 8;
    if (!strcmp(argv[1], "store")) memset(view, 1, LENGTH), taken += LENGTH;
    if (!strcmp(argv[1], "read")) {
        if (read(open("other", O_RDONLY), view + 60 * MIB, 1) != 1) return perror("read"), 1;
        taken += 1 + read(open("/dev/urandom", O_RDONLY), view, 30 * MIB);
    }
    printf("%ld\n", taken);
    if (argc > 2) fflush(stdout), pause();
}
