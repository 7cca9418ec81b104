/* Takes a hundred checkpoints, in about ten seconds. */
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    for (int i = 0; i < 100; i++) {
        tw_checkpoint();
        tw_progress(1);
        usleep(100000);
    }
}
