/* relay MIB: the ranks take turns at a large buffer, so the job never has more than one at a time. Each checkpoints while it has
 * the buffer, and frees it only when every later rank has answered a word. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static char *volatile buffer;

int main(int argc, char **argv) {
    uint64_t rank = tw_rank(), last = tw_size() - 1;
    char word = 0;
    for (uint64_t other = 0; other < rank; other++) tw_recv_from(other, &word, 1, NULL), tw_send(other, &word, 1);
    if (rank > 0) tw_recv_from(rank - 1, &word, 1, NULL);
    if (!(buffer = malloc(atol(argv[1]) << 20))) return 3;
    tw_checkpoint();
    for (uint64_t other = rank + 1; other <= last; other++) tw_send(other, &word, 1), tw_recv_from(other, &word, 1, NULL);
    free(buffer);
    if (rank < last) tw_send(rank + 1, &word, 1);
    else puts("all have had their turn"), fflush(stdout);
    sleep(10);
    return 0;
}
