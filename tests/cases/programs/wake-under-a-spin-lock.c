/* A queue under a spin lock, with a semaphore that counts its items. The producer posts before it unlocks. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <unistd.h>

enum { CONSUMERS = 3, ITEMS = 900 };

static pthread_spinlock_t lock;
static sem_t items;
static long queue[ITEMS], head, tail, sum;

static void *consume(void *unused) {
    for (int taken = 0; taken < ITEMS / CONSUMERS; taken++) {
        sem_wait(&items);
        pthread_spin_lock(&lock);
        sum += queue[head++];
        pthread_spin_unlock(&lock);
    }
    return NULL;
}

int main(void) {
    pthread_t consumers[CONSUMERS];
    pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
    sem_init(&items, 0, 0);
    for (int nth = 0; nth < CONSUMERS; nth++) pthread_create(&consumers[nth], NULL, consume, NULL);
    for (int item = 0; item < ITEMS; item++) {
        if (item % 10 == 0) usleep(1000);
        pthread_spin_lock(&lock);
        queue[tail++] = item;
        sem_post(&items);
        pthread_spin_unlock(&lock);
    }
    for (int nth = 0; nth < CONSUMERS; nth++) pthread_join(consumers[nth], NULL);
    printf("%ld\n", sum);
}
