/* `file`: rank 0 asks rank 1 for a byte, writes a file of 64 MiB, says so, and waits.
 * `line`: after a pause rank 0 prints why the job must fail, and tells rank 1, which exits with 3. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <tidewater.h>
#include <unistd.h>

static char part[1 << 20];

int main(int count, char **words) {
    tw_envelope envelope;
    int is_line = count > 1 && words[1][0] == 'l';
    if (tw_rank() == 1) {
        tw_recv_from(0, part, 1, &envelope);
        if (is_line) return 3;
        tw_send(0, part, 1);
    } else if (is_line) {
        puts("ready"), fflush(stdout), sleep(5);
        puts("the input is bad"), fflush(stdout), tw_send(1, part, 1);
    } else {
        tw_send(1, part, 1), tw_recv_from(1, part, 1, &envelope);
        int file = open("result", O_WRONLY | O_CREAT, 0644);
        for (int i = 0; i < 64; i++)
            if (write(file, part, sizeof part) != sizeof part) return 1;
        // A shared mapping keeps all of a large file in memory.
        if (mmap(0, 64 << 20, PROT_READ, MAP_SHARED, open("result", O_RDONLY), 0) == MAP_FAILED) return 1;
        puts("written"), fflush(stdout);
    }
    for (;;) sleep(1);
}
