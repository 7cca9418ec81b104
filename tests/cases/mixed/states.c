/* states WAY MIB SECONDS: each rank fills a heap, and then stays for a while in some state in which it is awkward to suspend or to drain. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>

#define MUST(it) ((it) ? (void)0 : (dprintf(2, "line %d: %s\n", __LINE__, #it), exit(9)))
#define WAY(name) if (!strcmp(argv[1], name))

static volatile int rung;
static void ring(int number) { rung++; }
static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}
static int64_t child(void *argument, size_t len) { return now_ns(); }

int main(int argc, char **argv) {
    tw_main();
    size_t me = tw_me(), bytes = (me || tw_size() == 1 ? atol(argv[2]) : 1) << 20;
    int64_t seconds = atoi(argv[3]), word = now_ns(), end = word + seconds * 1000000000;
    char *volatile heap = malloc(bytes), name[32];
    MUST(heap);
    memset(heap, 1, bytes), sprintf(name, "rank-%zu", me);
    dprintf(1, "drew %ld\n", word);
    WAY("anyone") { if (me) sleep(seconds), tw_send(0, &word, 8); else for (size_t nth = 1; nth < tw_size(); nth++) MUST(!tw_recv(name, 8, NULL)); }
    WAY("exited") { if (me) return dprintf(creat(name, 0600), "%ld", word), tw_send(0, &word, 8); sleep(seconds); for (size_t from = 1; from < tw_size(); from++) MUST(!tw_recv_from(from, &end, 8, NULL)), dprintf(1, "kept %ld\n", end); }
    WAY("large-mail") { if (me) MUST(!tw_send(0, heap, bytes)); else { sleep(seconds), heap = malloc(bytes = atol(argv[2]) << 20); for (size_t from = 1; from < tw_size(); from++) MUST(!tw_recv_from(from, heap, bytes, NULL) && heap[bytes - 1] == 1); } }
    WAY("preempted") for (signal(SIGALRM, ring), ualarm(1000, 50000); rung < seconds * 2;) end = end * 31 + 1, *heap = end;
    WAY("unjoined") { tw_thread ids[50]; for (int nth = 0; nth < 50; nth++) MUST(!tw_spawn(child, "", 1, &ids[nth])); sleep(seconds); for (int nth = 0; nth < 50; nth++) MUST(!tw_join(ids[nth], &end)); }
    WAY("spawns") for (int64_t at = 0; at < end;) { tw_thread id; MUST(!tw_spawn(child, "", 1, &id) && !tw_join(id, &at)); }
    WAY("forked") { int status; if (!fork()) memset(heap, 2, bytes), sleep(seconds), _exit(heap[bytes - 1] != 2); MUST(wait(&status) > 0 && !status); }
    WAY("half-line") dprintf(1, "half"), sleep(seconds), dprintf(1, "\n");
    WAY("mapped") {
        int file = open(name, O_RDWR | O_CREAT, 0600), ends[2];
        MUST(!ftruncate(file, 8) && !pipe(ends));
        if (!fork()) {
            for (volatile int64_t *cell = mmap(0, 8, 3, MAP_SHARED, file, 0); *cell < end; usleep(20000)) *cell = now_ns(), MUST(write(ends[1], (void *)cell, 8) == 8);
            _exit(0);
        }
        for (close(ends[1]); read(ends[0], &end, 8) == 8;) dprintf(1, "stored %zu %ld\n", me, end);
    }
    MUST(heap[bytes - 1] == 1);
    dprintf(1, "kept %ld\n", word);
}
