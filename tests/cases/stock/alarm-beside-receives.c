/* Rank 0 makes receives that each wait 0.2 s, until an alarm of one second rings or a child process has slept for one. It prints how many. */
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <tidewater.h>
#include <unistd.h>

static volatile int has_rung;
static void ring(int number) { has_rung = 1; }

int main(int argc, char **argv) {
    int receives = 0, is_answered = !strcmp(argv[1], "answered");
    char byte;
    while (tw_me() && !tw_recv_from(0, &byte, 1, NULL)) usleep(200000), tw_send(0, &byte, 1);
    if (tw_me()) return 0;
    signal(SIGALRM, ring), signal(SIGCHLD, ring);
    if (strcmp(argv[1], "child")) alarm(1);
    else if (!fork()) return sleep(1);
    for (; !has_rung && receives < 40; receives++) {
        if (is_answered) tw_send(1, "?", 1);
        tw_port_recv(0, 1, is_answered ? TW_FOREVER : 200000000, &byte, 1, NULL);
    }
    printf("%d\n", receives);
}
