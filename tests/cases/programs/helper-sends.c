/* Rank 0's first OS thread waits for the answers to questions that its helper asks. The helper is new, is woken, sleeps or spins. */
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <tidewater.h>
#include <unistd.h>

enum { ROUNDS = 20 };
static sem_t wanted;
static atomic_int flag;
static const char *way;

static void *help(void *unused) {
    for (int is_new = !strcmp(way, "new"), round = 0; round < (is_new ? 1 : ROUNDS); round++) {
        if (!strcmp(way, "woken")) sem_wait(&wanted);
        if (!strcmp(way, "sleeps")) usleep(20000);
        while (!strcmp(way, "spins") && flag <= round) {}
        tw_send(1, "?", 1);
    }
    return NULL;
}

int main(int argc, char **argv) {
    char word[1];
    pthread_t helper;
    way = argv[1];
    for (int round = 0; round < ROUNDS; round++) {
        if (tw_rank() == 0 && (round == 0 || !strcmp(way, "new"))) pthread_create(&helper, NULL, help, NULL), pthread_detach(helper);
        sem_post(&wanted), flag++;
        tw_recv_from(1 - tw_rank(), word, 1, NULL);
        if (tw_rank() == 1) tw_send(0, "!", 1);
    }
}
