/* Under a timer that repeats, rank 0 waits for the last of rank 1's messages, and only then takes the 200 MiB that were sent before it. */
#include <signal.h>
#include <tidewater.h>
#include <unistd.h>

enum { MESSAGES = 200, EARLY = 20, LAST = 21 };

static void tick(int number) {}

int main(void) {
    static char bytes[1 << 20];
    signal(SIGALRM, tick), ualarm(100000, 100000);
    int error = tw_me() ? 0 : tw_port_recv(LAST, 1, TW_FOREVER, bytes, 1, NULL);
    for (int nth = 0; nth < MESSAGES && !error; nth++)
        error = tw_me() ? tw_port_send(EARLY, 0, bytes, sizeof bytes) : tw_port_recv(EARLY, 1, TW_FOREVER, bytes, sizeof bytes, NULL);
    return error || (tw_me() && tw_port_send(LAST, 0, bytes, 1));
}
