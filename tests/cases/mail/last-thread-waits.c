/* last-thread-waits HOW: rank 0 receives from anyone, and the others send it one message each.
 *   one-more  rank 0 receives once too often.
 *   all       so does every rank.
 *   late      the others first sleep for longer than it takes to find that. */
#include <string.h>
#include <tidewater.h>
#include <unistd.h>

#define IS(name) (!strcmp(argv[1], name))

int main(int argc, char **argv) {
    char word = 0;
    if (tw_rank() && IS("late")) sleep(36);
    if (tw_rank() && tw_send(0, &word, 1)) return 3;
    for (uint64_t nth = 1; tw_rank() == 0 && nth < tw_size(); nth++)
        if (tw_recv(&word, 1, NULL)) return 4;
    return (IS("all") || (IS("one-more") && tw_rank() == 0)) && tw_recv(&word, 1, NULL);
}
