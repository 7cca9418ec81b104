/* Prints one line, and another once its tenant's quota lets it spawn. */
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

static int64_t nothing(void *argument, size_t len) { return 0; }

int main(void) {
    tw_main();
    puts("first"), fflush(stdout);
    for (tw_thread child; tw_spawn(nothing, "", 0, &child);) usleep(200000);
    return puts("second") < 0;
}
