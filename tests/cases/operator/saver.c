/* Takes forty checkpoints, in about four seconds. */
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    for (int i = 0; i < 40; i++) {
        tw_checkpoint();
        tw_progress(1);
        usleep(100000);
    }
}
