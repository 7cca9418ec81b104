/* state ROUNDS: keeps state everywhere that a C program can, and prints a digest of it each round.
 * If a move loses a static, a thread-local, a pointer, a register or a buffered byte, the output
 * differs from a native run's. */

#include "common.h"
#include <errno.h>
#include <fenv.h>
#include <inttypes.h>
#include <setjmp.h>
#include <stdio.h>
#include <string.h>

struct node {
    uint64_t key;
    struct node *left, *right;
    char name[];
};

static uint64_t seed;
static _Thread_local uint64_t digest;
static struct node *tree;
static jmp_buf way_out;

static uint64_t draw(void) { return seed = mix(seed); }

static void insert(uint64_t key) {
    struct node **at = &tree;
    while (*at) at = key < (*at)->key ? &(*at)->left : &(*at)->right;
    *at = calloc(1, sizeof **at + 24 + key % 200);
    (*at)->key = key;
    sprintf((*at)->name, "%" PRIu64, key);
}

static void visit(const struct node *node) {
    if (!node) return;
    visit(node->left);
    digest = mix(digest ^ strtoull(node->name, NULL, 10));
    visit(node->right);
}

static void fell(struct node *node) {
    if (!node) return;
    fell(node->left);
    fell(node->right);
    free(node);
}

/* Lives in the widest vector registers that there are, and calls nothing. */
typedef uint32_t lanes __attribute__((vector_size(64)));
__attribute__((target_clones("avx512f", "avx2", "default"))) static uint64_t stir(uint32_t start) {
    lanes a, b, c;
    for (int i = 0; i < 16; i++) a[i] = start + i, b[i] = start * i, c[i] = ~start - i;
    for (int i = 0; i < 400000; i++) a += b ^ c >> 3, b += c ^ a << 5, c += a ^ b >> 7;
    uint64_t sum = 0;
    for (int i = 0; i < 16; i++) sum = mix(sum ^ a[i] ^ b[i] ^ c[i]);
    return sum;
}

/* Lives on the x87 stack and in SSE registers, and depends on both rounding modes. */
static void divide(uint64_t start) {
    long double extended = 0;
    double plain = 0;
    for (uint64_t i = start; i < start + 200000; i++) extended += 1.0L / i, plain += 1.0 / i;
    printf(" %La %a", extended, plain);
}

static uint64_t descend(int depth) {
    volatile uint64_t frame[64];
    frame[depth % 64] = draw();
    if (depth == 0) longjmp(way_out, 1);
    return depth < 0 ? 0 : descend(depth - 1) ^ frame[depth % 64];
}

static void farewell(void) { printf("rank %" PRIu64 " ends with %016" PRIx64 "\n", rank(), digest); }

int main(int argc, char **argv) {
    static int round;
    if (argc != 2) return 2;
    seed = rank();
    atexit(farewell);
    fesetround(rank() % 2 ? FE_UPWARD : FE_TOWARDZERO);
    for (round = 0; round < atoi(argv[1]); round++) {
        if (round % 16 == 0) fell(tree), tree = NULL;
        for (int i = 0; i < 200; i++) insert(draw());
        visit(tree);
        if (!setjmp(way_out)) descend(draw() % 500);
        errno = round;
        digest ^= stir(draw());
        printf("round %d errno %d %016" PRIx64, round, errno, digest);
        divide(1 + draw() % 1000);
        putchar('\n');
    }
}
