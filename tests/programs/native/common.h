/* What the C and C++ test programs share. */

#include <stdint.h>
#include <stdlib.h>

static inline uint64_t rank(void) {
    const char *text = getenv("TIDEWATER_RANK");
    return text ? strtoull(text, NULL, 10) : 0;
}

/* One step of SplitMix64: both the random numbers and the running hashes come from it. */
static inline uint64_t mix(uint64_t x) {
    x += 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}
