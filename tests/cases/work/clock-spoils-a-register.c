/* Fills every vector register, and checks them after each reading of the clock. glibc only passes the call to the vDSO. */
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>

struct vectors { char rows[32][64]; short masks[8]; };

#define LOW "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15"
#define HIGH "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31"
#define EACH(numbers, code) ".irp n," numbers "\n" code "\n.endr\n"
/* Each takes the function's two arguments, the function, and the registers before and after. */
#define AROUND(name, load, store) \
    void name(void *, void *, void *, const struct vectors *, struct vectors *); \
    __asm__(#name ": push %r8\n" load "call *%rdx; pop %rcx\n" store "ret")
AROUND(with_sse, EACH(LOW, "movups 64*\\n(%rcx), %xmm\\n"), EACH(LOW, "movups %xmm\\n, 64*\\n(%rcx)"));
AROUND(with_avx, EACH(LOW, "vmovups 64*\\n(%rcx), %ymm\\n"), EACH(LOW, "vmovups %ymm\\n, 64*\\n(%rcx)"));
AROUND(with_avx512, EACH(LOW "," HIGH, "vmovups 64*\\n(%rcx), %zmm\\n") EACH("0,1,2,3,4,5,6,7", "kmovw 2048+2*\\n(%rcx), %k\\n"),
       EACH(LOW "," HIGH, "vmovups %zmm\\n, 64*\\n(%rcx)") EACH("0,1,2,3,4,5,6,7", "kmovw %k\\n, 2048+2*\\n(%rcx)"));

int main(void) {
    __auto_type call = __builtin_cpu_supports("avx512f") ? with_avx512 : __builtin_cpu_supports("avx") ? with_avx : with_sse;
    struct timespec now;
    void *reads[3][3] = {{CLOCK_REALTIME, &now, clock_gettime}, {&now, NULL, gettimeofday}, {NULL, NULL, time}};
    int changed = 0;
    for (int step = 0; step < 3000; step++) {
        struct vectors before, after;
        for (size_t at = 0; at < sizeof before; at++) ((char *)&before)[at] = step % 2 * (at + step);
        after = before;
        call(reads[step % 3][0], reads[step % 3][1], reads[step % 3][2], &before, &after);
        changed += memcmp(&before, &after, sizeof before) != 0;
    }
    printf("%d readings changed a register\n", changed);
}
