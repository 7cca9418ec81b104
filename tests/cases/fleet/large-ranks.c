/* Each rank maps 150 MiB, fills four of them and takes a checkpoint. It then prints a random number, which only its log has.
 * After the ranks have gone round a ring for 10 s, each checks its memory and prints that number again. */
#include <stdio.h>
#include <sys/random.h>
#include <tidewater.h>
#include <unistd.h>

enum { WORDS = 1 << 19 };
unsigned long *volatile heap;

int main(void) {
    unsigned long number, rank = tw_rank(), size = tw_size();
    if (!(heap = malloc(150 << 20))) return 1;
    for (unsigned long i = 0; i < WORDS; i++) heap[i] = i * 31 + rank;
    tw_checkpoint();
    if (getrandom(&number, sizeof number, 0) != sizeof number) return 2;
    printf("drew %lx\n", number), fflush(stdout);
    for (int step = 0, heard; step < 100; step++, usleep(100000))
        if (tw_send((rank + 1) % size, &step, sizeof step) || tw_recv_from((rank + size - 1) % size, &heard, sizeof heard, NULL)) return 3;
    for (unsigned long i = 0; i < WORDS; i++)
        if (heap[i] != i * 31 + rank) return 4;
    printf("kept %lx\n", number);
}
