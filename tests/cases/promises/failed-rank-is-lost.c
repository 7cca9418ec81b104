/* Rank 1 sends rank 0 a word. Rank 0 then writes a file and answers. Rank 1 fails once it has been moved. */
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
#include <tidewater.h>

static int64_t machine(void) { return tw_call_(10, 0, 0, 0, 0); }

int main(void) {
    char word;
    if (tw_rank() == 0) {
        tw_recv_from(1, &word, 1, NULL);
        return ftruncate(creat("result", 0644), 1 << 20) || tw_send(1, "", 1) || pause();
    }
    tw_send(0, "", 1);
    tw_recv_from(0, &word, 1, NULL);
    int64_t here = machine();
    dprintf(1, "written\n");
    while (machine() == here) usleep(10000);
    return 3;
}
