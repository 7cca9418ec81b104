/* A queue under a spin lock, with a semaphore that counts its items. The producer posts before it
   unlocks, and now and then takes an item itself. */
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <unistd.h>

enum { ITEMS = 100 };

static pthread_spinlock_t lock;
static sem_t items, done;
static long queue[ITEMS], head, tail, sum;

static void take(void) {
    pthread_spin_lock(&lock);
    sum += queue[head++];
    if (head == ITEMS) sem_post(&done);
    pthread_spin_unlock(&lock);
}

static void *consume(void *unused) {
    while (!sem_wait(&items)) take();
    return NULL;
}

int main(void) {
    pthread_t consumer;
    pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
    sem_init(&items, 0, 0), sem_init(&done, 0, 0);
    pthread_create(&consumer, NULL, consume, NULL);
    for (int item = 0; item < ITEMS; item++) {
        usleep(1000);
        pthread_spin_lock(&lock);
        queue[tail++] = item;
        sem_post(&items);
        pthread_spin_unlock(&lock);
        if (item % 10 == 5 && !sem_trywait(&items)) take();
    }
    sem_wait(&done);
    printf("%ld\n", sum);
}
