/* Says that it has started, and two seconds later adds up a table of constants, which lies with its code. It then lingers. */
#include <stdio.h>
#include <unistd.h>

static const unsigned char table[1000003] = {[0 ... 1000002] = 2};

int main(void) {
    const volatile unsigned char *bytes = table;
    unsigned long sum = 0;
    puts("started"), fflush(stdout);
    sleep(2);
    for (unsigned long at = 0; at < sizeof table; at++) sum += bytes[at];
    printf("%lu\n", sum), fflush(stdout);
    sleep(8);
}
