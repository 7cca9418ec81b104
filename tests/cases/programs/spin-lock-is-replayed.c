/* Three pthreads take one spin lock, and sleep while they hold it. Each line shows the order so far. */
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

enum { THREADS = 3, TURNS = 300 };

static pthread_spinlock_t lock;
static unsigned long order, turns;

static void *take_turns(void *number) {
    for (int turn = 0; turn < TURNS; turn++) {
        pthread_spin_lock(&lock);
        unsigned long before = turns;
        usleep(1000);
        turns = before + 1, order = order * 31 + (unsigned long)number;
        if (turns % 50 == 0) dprintf(1, "%lu %lu\n", turns, order);
        pthread_spin_unlock(&lock);
        usleep(500 * (unsigned long)number);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
    for (long nth = 0; nth < THREADS; nth++) pthread_create(&threads[nth], NULL, take_turns, (void *)(nth + 1));
    for (int nth = 0; nth < THREADS; nth++) pthread_join(threads[nth], NULL);
}
