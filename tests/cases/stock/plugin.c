/* A library with code, constants, data, zeros and a thread-local. */
const unsigned char table[1 << 20] __attribute__((aligned(4096))) = {1, 2, 3, [700000] = 'f', 'a', 'r', '\n'};
static unsigned data = 7, zeros[5000];
static __thread unsigned local = 3;

unsigned step(unsigned x) { return (data += x) * 31 + (zeros[x % 5000] += x) + local++; }

/* It has a page to itself, and its second byte is its answer. */
__asm__(".text; .globl patched; .type patched, @function; .balign 4096; patched: mov $1, %eax; ret; .balign 4096");

#ifdef NESTED
static __attribute__((noipa)) unsigned apply(unsigned (*function)(void)) { return function(); }

/* This runs code on the stack. */
unsigned nested(unsigned x) {
    unsigned inner(void) { return x + 1; }
    return apply(inner);
}
#endif
