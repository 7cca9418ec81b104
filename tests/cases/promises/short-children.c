/* Each rank spawns and joins batches of WIDTH short children for argv[1] seconds. A child answers with its clock, which no second run would repeat.
 * Now and then one prints, or with HAS_ODD_CHILDREN does something else that it cannot do inline.
 * Each rank prints the sum of its answers so far, and what it had last printed. */
#include <stdio.h>
#include <tidewater.h>
#include <time.h>
#include <unistd.h>

enum { IS_POLLED = 50, ASKS = 300, GROWS = 500, SLEEPS = 700 };
#define ODD(nth, kind) (HAS_ODD_CHILDREN && nth % ROUND == kind)

static int64_t now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int64_t child(void *argument, size_t len) {
    int64_t nth = *(int64_t *)argument, answer = now_us() % 1000003;
    static char *volatile heap;
    if (nth % ROUND == PRINTS) printf("child %lu %ld\n", tw_parent(), nth);
    if (ODD(nth, GROWS)) heap = memset(malloc(8 << 20), 1, 8 << 20);
    if (ODD(nth, SLEEPS)) usleep(400000);
    tw_send(tw_parent(), &answer, sizeof answer);
    if (ODD(nth, ASKS)) tw_recv_from(tw_parent(), &answer, sizeof answer, NULL);
    return answer + nth;
}

int main(int argc, char **argv) {
    tw_main();
    char why[256];
    int64_t sum = 0, shown = 0, count = 0;
    for (int64_t end = now_us() + atol(argv[1]) * 1000000; now_us() < end; count += WIDTH) {
        tw_thread ids[WIDTH];
        for (int64_t nth = count; nth < count + WIDTH; nth++)
            if (tw_spawn(child, &nth, sizeof nth, &ids[nth % WIDTH])) return tw_refusal(why, sizeof why), fprintf(stderr, "child %ld: %s\n", nth, why), 2;
        for (int64_t nth = count, answer, result; nth < count + WIDTH; nth++) {
            tw_thread id = ids[nth % WIDTH];
            if (tw_recv_from(id, &answer, sizeof answer, NULL)) return 3;
            if (ODD(nth, ASKS)) tw_send(id, &answer, sizeof answer);
            if (tw_join(id, &result) || result != answer + nth) return 4;
            if (ODD(nth, IS_POLLED) && tw_port_recv(20, id, TW_FOREVER, NULL, 0, NULL) != TW_SENDER_ENDED) return 5;
            sum += answer;
        }
        if (count % 20 < WIDTH) printf("sum %lu %ld %ld\n", tw_rank(), shown, sum), fflush(stdout), shown = sum;
    }
    printf("count %lu %ld\n", tw_rank(), count);
}
