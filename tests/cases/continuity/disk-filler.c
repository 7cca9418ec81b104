/* Arguments: the last rank's heap in MiB, and what rank 0 writes afterwards in MiB.
 * Rank 0 writes a scratch file until the disks are full, and deletes it. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidewater.h>
#include <unistd.h>

char *heap;
static char block[1 << 20];

static int write_and_delete(int mib) {
    int file = open("/tmp/scratch", O_CREAT | O_WRONLY, 0644), done = 0;
    while (done < mib && write(file, block, sizeof block) > 0) done++;
    printf("wrote %d of %d MiB%s\n", done, mib, done < mib && errno == ENOSPC ? ", and got ENOSPC" : "");
    fflush(stdout);
    close(file);
    unlink("/tmp/scratch");
    return done == mib;
}

int main(int count, char **words) {
    if (count != 3) return 2;
    size_t bytes = tw_rank() + 1 == tw_size() ? atol(words[1]) << 20 : 1;
    heap = memset(malloc(bytes), 1, bytes);
    memset(block, 1, sizeof block);
    tw_envelope envelope;
    if (tw_rank() > 0) return tw_send(0, block, 1) || tw_recv_from(0, block, 1, &envelope);
    if (tw_size() > 1) tw_recv_from(1, block, 1, &envelope);
    write_and_delete(2000);
    if (tw_size() > 1) tw_send(1, block, 1);
    for (int tries = 0; tries < 5; tries++, sleep(3))
        if (write_and_delete(atoi(words[2]))) return 0;
    return 1;
}
