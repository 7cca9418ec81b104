/* A child process sleeps for 30 s, and then lets its parent go on. The parent waits for its message, or with an argument for its end. */
#include <stdio.h>
#include <sys/wait.h>
#include <tidewater.h>
#include <unistd.h>

int main(int count, char **words) {
    (void)words;
    char byte = 0;
    tw_envelope envelope;
    puts("asleep");
    fflush(stdout);
    if (fork() == 0) {
        sleep(30);
        return tw_send(tw_me(), &byte, 1);
    }
    if (count > 1) wait(NULL);
    return tw_recv(&byte, 1, &envelope);
}
