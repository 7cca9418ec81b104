/* Prints the time, and after a while that same value again. */
#include <stdio.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    struct timespec now;
    tw_checkpoint();
    clock_gettime(CLOCK_REALTIME, &now);
    printf("%ld\n", now.tv_nsec), fflush(stdout);
    sleep(6);
    printf("%ld\n", now.tv_nsec);
}
