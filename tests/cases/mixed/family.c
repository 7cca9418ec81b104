/* family ROUNDS WAYS: ranks pass words round a ring, with several in flight, and between those they join short children. Each word has a random
 * part, so a rank that took one back would end with another sum than its neighbour's. WAYS has a bit for each thing that is mixed in. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/random.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>

enum { SPAWNS = 1, CHILD_FORKS = 2, TIMER = 4, PTHREAD = 8, FILES = 16, PROCESS_SPAWNS = 32, AHEAD = 5 };
#define MUST(it) ((it) ? (void)0 : (dprintf(2, "line %d: %s\n", __LINE__, #it), exit(9)))

struct answer { uint64_t word, me, parent; };
static int ways;
static volatile int is_over;

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void tick(int number) { now_ns(); }

static int64_t child(void *argument, size_t len) {
    struct answer answer = {0, tw_me(), tw_parent()};
    int ends[2], status;
    MUST(getrandom(&answer.word, 8, 0) == 8);
    if (*(int *)argument & CHILD_FORKS && answer.word % 4 == 0) {
        MUST(!pipe(ends));
        if (!fork()) answer.word += now_ns(), _exit(write(ends[1], &answer.word, 8));
        MUST(read(ends[0], &answer.word, 8) == 8 && wait(&status) > 0 && status == 8 << 8);
    }
    if (answer.word % 16 == 1) usleep(20000);
    MUST(!tw_send(tw_parent(), &answer, sizeof answer));
    return answer.word;
}

static struct answer join_one(void) {
    struct answer answer;
    tw_thread id;
    int64_t result;
    MUST(!tw_spawn(child, &ways, sizeof ways, &id));
    MUST(!tw_recv_from(id, &answer, sizeof answer, NULL));
    MUST(!tw_join(id, &result));
    MUST(result == (int64_t)answer.word && answer.me == id && answer.parent == tw_me());
    return answer;
}

static void *keep_joining(void *unused) {
    while (!is_over) join_one(), usleep(20000);
    return NULL;
}

int main(int argc, char **argv) {
    tw_main();
    uint64_t me = tw_me(), size = tw_size(), rounds = atol(argv[1]), sent = 0, got = 0;
    char name[32];
    pthread_t other;
    ways = atoi(argv[2]);
    sprintf(name, "rank-%lu", me);
    FILE *file = ways & FILES ? fopen(name, "w") : NULL;
    if (ways & TIMER) signal(SIGALRM, tick), setitimer(ITIMER_REAL, &(struct itimerval){{0, 9000}, {0, 9000}}, NULL);
    if (ways & PTHREAD) pthread_create(&other, NULL, keep_joining, NULL);
    for (uint64_t round = 0, before = 0; round < rounds + AHEAD; round++) {
        struct { struct answer of; uint64_t round; char padding[3000]; } word = {{now_ns()}, round};
        MUST(word.of.word >= before), before = word.of.word;
        if (round < rounds) {
            for (int nth = 0; nth < 3 && ways & SPAWNS; nth++) word.of = join_one();
            if (ways & PROCESS_SPAWNS && round % 8 == 0) {
                int status;
                if (!fork()) join_one(), _exit(0);
                MUST(wait(&status) > 0 && !status);
            }
            MUST(!tw_send((me + 1) % size, &word, sizeof word));
            if (file) fprintf(file, "%lx\n", sent * 31 + word.of.word), fflush(file);
            dprintf(1, "sent %lu %lu %lx %lx\n", me, round, sent, sent * 31 + word.of.word);
            sent = sent * 31 + word.of.word;
        }
        if (round >= AHEAD) {
            MUST(!tw_recv_from((me + size - 1) % size, &word, sizeof word, NULL) && word.round == round - AHEAD);
            got = got * 31 + word.of.word;
            if (ways & SPAWNS && round % 64 == 0) MUST(tw_recv_from(word.of.me, name, 8, NULL) == TW_SENDER_ENDED);
        }
        usleep(10000);
    }
    is_over = 1;
    if (ways & PTHREAD) pthread_join(other, NULL);
    dprintf(1, "got %lu %lx\n", (me + size - 1) % size, got);
}
