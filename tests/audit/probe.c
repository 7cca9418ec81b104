/* probe MODE [NUMBER]: small behaviours, good and bad, for the edge cases. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
#include <sys/prctl.h>

/* Asks for the machine's own counter, whose readings escape the log. */
__attribute__((constructor)) static void use_native_counter(void) { prctl(PR_SET_TSC, PR_TSC_ENABLE); }

#include "tidewater.h"

#define MODE(name) if (!strcmp(argv[1], name))

static int descend(volatile int depth) {
    volatile char frame[1000];
    frame[0] = depth;
    return depth < 0 ? 0 : descend(depth + 1) + frame[0];
}

static int64_t rest(void *argument, size_t len) { return sleep(1000); }
static int64_t crash(void *argument, size_t len) { return *(volatile int *)len; }
static void *nothing(void *argument) { return argument; }

static int all_are(const unsigned char *bytes, size_t len, unsigned char value) {
    return !len || (bytes[0] == value && !memcmp(bytes, bytes + 1, len - 1));
}

int main(int argc, char **argv) {
    tw_main();
    long n = argc > 2 ? atol(argv[2]) : 0, me = tw_me(), count = 0;
    tw_thread child;
    tw_envelope from;
    int64_t result;
    void *bytes;
    MODE("spin") for (;;) __asm__ volatile("");
    MODE("lockstep") for (;;) { /* Steps of n thousand turns of a loop, and then a word to the next rank. */
        for (long i = 0; i < n * 1000; i++) __asm__ volatile("");
        tw_send((me + 1) % tw_size(), &count, 8), tw_recv_from((me + tw_size() - 1) % tw_size(), &count, 8, 0);
    }
    MODE("sleep") sleep(n);
    MODE("exit") return me == 1 ? n : sleep(1000);
    MODE("segv") return crash(0, 0);
    MODE("overflow") return descend(0);
    MODE("bytes") for (long i = 0; i < n; i++) putchar(i * 7 % 256), i % 100000 || fputc('e', stderr);
    MODE("cat") for (FILE *file = fopen(argv[2], "r"); (n = fgetc(file)) != EOF;) putchar(n);
    MODE("escape") {
        pthread_t thread;
        char hosts[256] = {0};
        /* A job has one of its own, and never the node's. */
        if (read(open("/etc/hosts", O_RDONLY), hosts, sizeof hosts - 1) >= 0 && strcmp(hosts, "127.0.0.1\tlocalhost\n127.0.1.1\ttidewater\n")) puts(hosts);
        printf("%d %d %d %d\n", socket(AF_INET, SOCK_STREAM, 0), chroot("/"), open("/proc/version", O_RDONLY),
               !pthread_create(&thread, 0, nothing, 0));
    }
    MODE("hog") {
        while ((bytes = malloc(1 << 20))) memset(bytes, 1, 1 << 20), count++;
        printf("%ld\n", count), fflush(stdout), sleep(n);
    }
    MODE("breed") {
        while (tw_spawn(rest, "", 0, &child) == TW_OK) count++;
        printf("%ld\n", count), fflush(stdout), sleep(n);
    }
    MODE("orphan") tw_spawn(crash, "", 0, &child), count = tw_join(child, &result), printf("%ld %ld\n", count, result);
    MODE("swap") for (int round = 0; round < 3; round++) {
        tw_send(1 - me, memset(bytes = malloc(n + 1), me + round, n), n), free(bytes);
        if (tw_port_recv_alloc(0, 1 - me, TW_FOREVER, &bytes, &from) || from.len != n) return 9;
        if (!all_are(bytes, n, 1 - me + round)) return 9;
        free(bytes);
    }
    MODE("legacy") { /* Every other rank sends 200 messages and exits, long before rank 0 reads them. */
        static long message[512];
        if (!me) sleep(n);
        for (long rank = tw_size() - 1; rank > 0; rank--)
            for (long i = 0; i < 200; i++) {
                if (me == rank) message[0] = i, tw_send(0, message, sizeof message);
                if (!me && (tw_recv_from(rank, message, sizeof message, 0) || message[0] != i)) return 9;
            }
    }
    MODE("keep") { /* Saves what no replay could make again, and then lies still. */
        volatile uint64_t secret = __rdtsc();
        tw_checkpoint();
        printf("%lu\n", secret), fflush(stdout), sleep(n), printf("%lu\n", secret);
    }
    MODE("save") for (bytes = malloc(1 << 20); count < n; usleep(100000))
        memset(bytes, ++count, 1 << 20), tw_checkpoint(), printf("%ld\n", count), fflush(stdout);
    MODE("flood") { /* Every other rank sends n messages to rank 0, which starts late. */
        static long message[8192], next[64];
        if (!me) sleep(5);
        for (long i = 0; me && i < n; i++) message[0] = i, tw_send(0, message, sizeof message);
        for (long i = 0; !me && i < n * (tw_size() - 1); i++)
            if (tw_recv(message, sizeof message, &from) || message[0] != next[from.from]++) return 9;
    }
    MODE("broadcast") { /* Rank 0 sends n MiB to each of the others, which are not yet listening. */
        if (me) return sleep(1000);
        memset(bytes = malloc(n << 20), 7, n << 20);
        for (long rank = 1; rank < tw_size(); rank++) tw_send(rank, bytes, n << 20);
        sleep(1000);
    }
    MODE("big") {
        memset(bytes = malloc(n << 20), 7, n << 20), puts("full"), fflush(stdout), sleep(30);
        return !all_are(bytes, n << 20, 7);
    }
    MODE("hold") {
        memset(bytes = malloc(n << 20), 7, n << 20), tw_checkpoint(), puts("full"), fflush(stdout), sleep(90);
        return !all_are(bytes, n << 20, 7);
    }
    MODE("guard") { /* As `hold`, but for ever. It counts the times that it has found its memory whole. */
        memset(bytes = malloc(n << 20), 7, n << 20), tw_checkpoint(), puts("full"), fflush(stdout);
        for (long checks = 0; sleep(5), all_are(bytes, n << 20, 7); checks++) printf("%ld\n", checks), fflush(stdout);
        return 1;
    }
    MODE("uneven") { /* Rank 0 is small. The others hold n MiB each, and stay until it has slept. */
        if (me) memset(bytes = malloc(n << 20), 7, n << 20);
        tw_checkpoint(), puts("full"), fflush(stdout);
        if (me) return tw_send(0, &count, 8) || tw_recv_from(0, &count, 8, 0) || !all_are(bytes, n << 20, 7);
        for (long rank = 1; rank < tw_size(); rank++) tw_recv_from(rank, &count, 8, 0);
        sleep(15);
        for (long rank = 1; rank < tw_size(); rank++) tw_send(rank, &count, 8);
    }
    MODE("nap") count = time(0), sleep(n), printf("%ld\n", time(0) - count);
    MODE("stray") { /* Values that escape the log, and then their sum. Rank 0 hears them, or prints its own. */
        long sum = 0, value;
        for (int i = 0; i <= 60; i++, sum += value, usleep(100000)) {
            value = i < 60 ? 1000 + __rdtsc() / 100 % 9000 : sum;
            if (me) tw_send(0, &value, 8);
            else if (tw_size() > 1) tw_recv_from(1, &value, 8, 0);
            if (!me) printf("%ld\n", value), fflush(stdout);
        }
    }
    MODE("beacon") { /* A counter and its time, for an observer outside to read. */
        static volatile uint64_t beacon[2] __attribute__((aligned(16)));
        printf("%p\n", beacon), fflush(stdout);
        for (uint64_t i = 0;; i++) *(volatile __m128i *)beacon = _mm_set_epi64x(i, __rdtsc());
    }
    MODE("hot") { /* Rewrites n MiB over and over, and checks every word. */
        uint64_t *heap = calloc(n << 17, 8);
        for (uint64_t round = 0; round < 400; round++, usleep(20000))
            for (uint64_t i = 0; i < n << 17; i += 64) {
                if (heap[i] != round * i) return 9;
                heap[i] += i;
            }
    }
}
