// Carries out its arguments, pairs of a verb and a number, each of which needs memory in another way. Status 3 means a refusal.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <tidewater.h>
#include <unistd.h>

static int64_t child(void *argument, size_t len) { return usleep(*(long *)argument * 1000), (int64_t)len; }
static int64_t helper(void *argument, size_t len) {
    char go, *volatile own = malloc((*(long *)argument << 10) + 1);
    return !own || tw_recv(&go, 1, NULL) ? 3 : 8;
}
static void *nap(void *it) { return usleep(300000), it; }
static long dive(long depth) {
    volatile char frame[65536];
    for (int at = 0; at < 65536; at += 4096) frame[at] = 1;
    return depth ? dive(depth - 1) + frame[4096] : 0;
}

int main(int count, char **words) {
    tw_main();
    long index = getenv("TIDEWATER_INDEX") ? atol(getenv("TIDEWATER_INDEX")) : -1, rank = tw_rank(), size = tw_size(), held = 0, piece = 1 << 20, life = 1000;
    char *volatile heap = NULL;
    for (int at = 1; at + 1 < count; at += 2) {
        const char *verb = words[at];
        long n = atol(words[at + 1]);
#define ON(name) if (!strcmp(verb, name))
        ON("if-task") at += 2 * (index != n);
        ON("if-rank") at += 2 * (rank != n);
        ON("exit") return n;
        ON("piece-kib") piece = n << 10;
        ON("life-ms") life = n;
        ON("sleep-ms") sleep(n / 1000), usleep(n % 1000 * 1000);
        ON("spin") for (volatile long left = n * 1000000; left; left--) {}
        ON("checkpoint") tw_checkpoint();
        ON("say") printf("%ld %ld %ld\n", index, rank, n), fflush(stdout);
        ON("hold-mib") {
            for (long byte = 0; byte < held; byte += 4096) if (heap[byte] != (char)(index + rank + 7)) return 4;
            free(heap);
            if (!(heap = malloc((held = n << 20) + 1))) return 3;
            for (long byte = 0; byte < held; byte += 4096) heap[byte] = index + rank + 7;
        }
        ON("map-mib") { char *volatile more = malloc(n << 20); if (!more) return 3; }
        ON("stack-mib") dive(n * 16);
        ON("send") {
            char *letter = calloc(piece, 1);
            if (!letter) return 3;
            for (long nth = 0; nth < n; nth++) if (letter[piece - 1] = nth, tw_send((rank + 1) % size, letter, piece)) return 6;
            free(letter);
        }
        ON("receive") {
            char *letter = calloc(piece, 1);
            if (!letter) return 3;
            for (long nth = 0; nth < n; nth++) if (tw_recv_from((rank + size - 1) % size, letter, piece, NULL) || letter[piece - 1] != (char)nth) return 6;
            free(letter);
        }
        ON("fork") {
            int status, pid = fork();
            if (pid < 0) return perror("fork"), 3;
            if (!pid) memset(heap, 9, held), usleep(n * 1000), _exit(0);
            if (wait(&status) != pid || status) return 8;
        }
        ON("pthreads") {
            pthread_t all[n];
            for (long nth = 0; nth < n; nth++) if (pthread_create(all + nth, NULL, nap, NULL)) return 3;
            for (long nth = 0; nth < n; nth++) pthread_join(all[nth], NULL);
        }
        ON("write-kib") {
            char name[64], block[1024];
            sprintf(name, "out.%ld.%ld", index, rank);
            memset(block, 'a' + (index + rank + 1) % 26, sizeof block);
            FILE *file = fopen(name, "a");
            for (long left = n; file && left; left--) if (fwrite(block, sizeof block, 1, file) != 1) file = NULL;
            if (!file || fclose(file)) return perror("write"), 5;
        }
        ON("pool") {
            tw_thread children[n];
            long kib = piece >> 10;
            for (long nth = 0; nth < n; nth++) if (usleep(20000), tw_spawn(helper, &kib, sizeof kib, children + nth)) return 3;
            for (long nth = 0; nth < n; nth++) tw_send(children[nth], "", 1);
            for (int64_t nth = 0, result; nth < n; nth++) if (tw_join(children[nth], &result) || result != 8) return 7;
        }
        ON("spawn") {
            tw_thread children[n];
            char why[512];
            for (long nth = 0; nth < n; nth++) if (tw_spawn(child, &life, sizeof life, children + nth)) return tw_refusal(why, sizeof why), fprintf(stderr, "%s\n", why), 3;
            for (int64_t nth = 0, result; nth < n; nth++) if (tw_join(children[nth], &result) || result != 8) return 7;
        }
    }
}
