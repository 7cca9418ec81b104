/* odd-children WAY: joins enough short children that the next run inline, and then has those do something less usual. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>

#define MUST(it) ((it) ? (void)0 : (dprintf(2, "line %d: %s\n", __LINE__, #it), exit(9)))
#define WAY(name) if (!strcmp(way, name))

static char bytes[1 << 20];
static volatile int has_rung;
static void ring(int number) { has_rung = 1; }
static void *set_flag(void *unused) { return usleep(1000), has_rung = 1, NULL; }
static int deep(int depth) { volatile char frame[4096]; return frame[0] = 1, depth ? deep(depth - 1) + frame[0] : 0; }

static int64_t child(void *way, size_t len) {
    pthread_t other;
    WAY("checkpoint") tw_checkpoint();
    WAY("exit") exit(3);
    WAY("alarm") for (signal(SIGALRM, ring), ualarm(1000, 0); !has_rung;) continue;
    WAY("pthread") for (pthread_create(&other, NULL, set_flag, NULL); !has_rung;) continue;
    WAY("stack") MUST(deep(2000) == 2000);
    WAY("scratch") MUST(fputs("x", tmpfile()) >= 0);
    WAY("file") sprintf(bytes, "child-%lu", tw_me()), fclose(fopen(bytes, "w"));
    WAY("self") MUST(!tw_send(tw_me(), "x", 1) && !tw_recv_from(tw_me(), bytes, 1, NULL));
    WAY("unread") tw_send(tw_parent(), bytes, 1000);
    WAY("progress") tw_progress(1);
    WAY("loud-progress") tw_progress(1), usleep(1000), puts("a child");
    WAY("orphan") for (;;) has_rung++;
    return 7;
}

static tw_thread spawn(tw_function function, char *way) {
    tw_thread id;
    MUST(!tw_spawn(function, way, strlen(way) + 1, &id));
    return id;
}

static int64_t parent(void *way, size_t len) {
    for (int64_t round = 0, result; round < 5; round++) {
        for (int nth = 0; nth < 40; nth++) MUST(!tw_join(spawn(child, ""), &result));
        tw_thread id = spawn(child, way);
        WAY("orphan") continue;
        WAY("late-mail-unjoined") usleep(20000), MUST(!tw_send(id, "stop", 4));
        int error = tw_join(id, &result);
        MUST(strcmp(way, "exit") ? !error && result == 7 : error == TW_CHILD_FAILED);
        WAY("late-mail") MUST(!tw_send(id, "stop", 4));
        WAY("much-late-mail") for (int nth = 0; nth < 100; nth++) MUST(!tw_send(id, bytes, sizeof bytes));
        WAY("twice") MUST(tw_join(id, &result));
    }
    return 0;
}

int main(int argc, char **argv) {
    tw_main();
    int64_t result;
    MUST(!tw_join(spawn(parent, argv[1]), &result));
    return parent(argv[1], 0);
}
