/* Three pthreads pass a token round, and wait for it by spinning, each round in another way.
 * They then contend for a lock of their own making, and print a hash of the order in which they took it. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 3 };
static long passes;
static atomic_long token;
static atomic_flag lock = ATOMIC_FLAG_INIT;
static volatile double real_token;
static unsigned long order;

static __attribute__((noinline)) long look(void) { return atomic_load(&token); }

static void await(long pass) {
    switch (pass / THREADS % 5) {
    case 0: while (atomic_load(&token) != pass) continue; break;
    case 1: while (look() != pass) __builtin_ia32_pause(); break;
    case 2: while (real_token != pass) continue; break;
    case 3: for (long seen = pass; !atomic_compare_exchange_weak(&token, &seen, pass);) seen = pass; break;
    case 4: while (atomic_load(&token) != pass) for (int nap = 0; nap < 20; nap++) __builtin_ia32_pause();
    }
}

static void *play(void *first) {
    for (long pass = (long)first; pass < passes; pass += THREADS) {
        await(pass);
        /* A loop whose registers repeat while its memory does not is no wait, and must keep its turn. */
        static volatile long work;
        for (work = 0; work < 1000000;) __asm__ volatile("incq %0" : "+m"(work));
        real_token = token = pass + 1;
        while (atomic_flag_test_and_set(&lock)) continue;
        order = order * 31 + pass;
        if (pass % 7 == 0) usleep(1000);
        if (pass % 10 == 0) printf("%ld %lu\n", pass, order), fflush(stdout);
        atomic_flag_clear(&lock);
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t others[THREADS];
    passes = atol(argv[1]);
    for (long at = 1; at < THREADS; at++) pthread_create(&others[at], NULL, play, (void *)at);
    play(0);
    for (long at = 1; at < THREADS; at++) pthread_join(others[at], NULL);
}
