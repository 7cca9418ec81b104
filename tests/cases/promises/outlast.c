/* The other ranks end at once. Rank 0 goes on until it has been moved five times. */
#include <tidewater.h>
#include <unistd.h>

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

int main(void) {
    for (int moves = 0; tw_rank() == 0 && moves < 5; moves++)
        for (int64_t here = machine(); machine() == here;) usleep(20000);
}
