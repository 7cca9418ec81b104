/* Computes for so many steps of about 10 ms, with no call, and prints the result. */
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    unsigned long sum = 1;
    for (long i = 0, end = 5000000 * atol(argv[1]); i < end; i++) sum = (sum ^ sum >> 7) * 6364136223846793005 + 1;
    printf("%lx\n", sum);
}
