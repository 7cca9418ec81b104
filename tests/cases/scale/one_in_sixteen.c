/* One rank in sixteen computes until it is cancelled, and the others sleep. */
#include <tidewater.h>
#include <unistd.h>

int main(void) {
    while (tw_rank() % 16) sleep(1000);
    for (;;) {
    }
}
