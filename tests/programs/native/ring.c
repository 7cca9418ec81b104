/* `ring LAPS`: a token goes round the ranks, and each rank then spawns two threads. Uses every
 * kind of call in tidewater.h. Prints `rank R ok`. */

#include <assert.h>
#include <stdio.h>
#include <tidewater.h>

static int64_t length(void *text, size_t len) {
    assert(memcmp(text, "tide", len) == 0);
    return (int64_t)len;
}

static int64_t quit(void *status, size_t len) {
    assert(len == sizeof(int));
    exit(*(int *)status);
}

int main(int argc, char **argv) {
    tw_main();
    assert(argc == 2);
    uint64_t rank = tw_rank(), size = tw_size(), laps = strtoull(argv[1], NULL, 10), token = 0;
    tw_thread next = tw_peer((rank + 1) % size), previous = tw_peer((rank + size - 1) % size);
    tw_envelope envelope = {0, 0};

    for (uint64_t lap = 0; lap < laps; lap++) {
        if (rank == 0) assert(tw_send(next, &token, sizeof token) == TW_OK);
        assert(tw_recv_from(previous, &token, 1, &envelope) == TW_BUFFER_TOO_SMALL);
        assert(tw_recv_from(previous, &token, envelope.len, NULL) == TW_OK);
        assert(++token == lap * size + (rank ? rank : size));
        if (rank != 0) assert(tw_send(next, &token, sizeof token) == TW_OK);
        tw_progress(1);
    }
    assert(tw_recv_timeout(1000000, &token, sizeof token, NULL) == TW_TIMED_OUT);
    assert(tw_send(size, "", 0) == TW_NO_SUCH_THREAD);
    tw_checkpoint();

    tw_thread child;
    int64_t result;
    int status = 3;
    assert(tw_spawn(length, "tide", 4, &child) == TW_OK);
    assert(tw_join(child, &result) == TW_OK && result == 4);
    assert(tw_spawn(quit, &status, sizeof status, &child) == TW_OK);
    assert(tw_join(child, &result) == TW_CHILD_FAILED && result == 3);
    printf("rank %lu ok\n", rank);
}
