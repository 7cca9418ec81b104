/* Saves a vector register as glibc's loader does, and loads it from areas that name components which no processor here has. */
#include <cpuid.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

#define FOREIGN (1ull << 62)

int main(void) {
    unsigned forms = 0, unused;
    if (__builtin_cpu_supports("avx")) __cpuid_count(0xd, 1, forms, unused, unused, unused);
    for (int is_compact = 0; __builtin_cpu_supports("avx") && is_compact <= !!(forms & bit_XSAVEC); is_compact++) {
        static _Alignas(64) uint64_t area[2048];
        uint64_t before[4] = {1, 2, 3, 4}, after[4];
        memset(area, 0, sizeof area);
        if (is_compact) __asm__ volatile("vmovups %1, %%ymm3; xsavec %0" : "+m"(area) : "m"(before), "a"(0xee), "d"(0) : "xmm3");
        else __asm__ volatile("vmovups %1, %%ymm3; xsave %0" : "+m"(area) : "m"(before), "a"(0xee), "d"(0) : "xmm3");
        area[64 + is_compact] |= FOREIGN;
        __asm__ volatile("vpxor %%xmm3, %%xmm3, %%xmm3; xrstor %1; vmovups %%ymm3, %0" : "=m"(after), "+m"(area) : "a"(0xee), "d"(0) : "xmm3");
        if (memcmp(before, after, sizeof before)) return 1;
    }
    puts("loaded");
}
