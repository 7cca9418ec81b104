/* random-steps SEED STEPS: each rank changes its own files at random. It prints each step before it, and its result after it. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, LONGEST = 14 * MIB };
static char bytes[3 * MIB];
static int rank;

static void pick(char *name) {
    long nth = random() % 6;
    sprintf(name, "%sr%d.%ld", nth < 2 ? "/tmp/" : "", rank, nth);
}

/* A child stores, since a refusal kills it. */
static long store(int file, long at, int value) {
    long len = lseek(file, 0, SEEK_END);
    if (at >= len) return errno = ERANGE, -1;
    char *view = mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (view == MAP_FAILED) return -1;
    int status = 1;
    pid_t child = fork();
    if (!child) view[at] = value, _exit(0);
    if (child > 0) waitpid(child, &status, 0);
    munmap(view, len);
    return status ? errno = EFAULT, -1 : 1;
}

int main(int count, char **words) {
    MPI_Init(&count, &words), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    srandom(atoi(words[1]) * 100 + rank);
    setlinebuf(stdout);
    for (int step = 0; step < atoi(words[2]); step++) {
        char kind = "cwwwwwttlrrummp"[random() % 15], name[32], other[32];
        pick(name), pick(other);
        long at = random() % (LONGEST >> random() % 4), len = 1 + random() % (sizeof bytes >> random() % 3 * 4), done = 0;
        int value = random() % 16 ? 1 + step % 255 : 0, file = open(name, O_RDWR);
        if (file < 0) kind = 'c';
        printf("%d %c %s %s %ld %ld %d\n", rank, kind, name, other, at, len, value);
        switch (kind) {
        case 'c': if (file < 0) done = file = open(name, O_RDWR | O_CREAT, 0644); break;
        case 'w': done = pwrite(file, memset(bytes, value, len), len, at); break;
        case 't': done = ftruncate(file, at); break;
        case 'l': done = link(name, other); break;
        case 'r': done = rename(name, other); break;
        case 'u': done = unlink(name); break;
        case 'm': done = store(file, at, value); break;
        case 'p': fprintf(stderr, "%*d\n", (int)len % 2000, step); break;
        }
        printf("%d = %ld\n", rank, done < 0 ? -errno : done);
        close(file), usleep(10000);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
