/* Says that it has started, and two seconds later adds up the bytes of data.bin. It then lingers for as many seconds as its argument says. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    puts("started"), fflush(stdout);
    sleep(2);
    FILE *file = fopen("data.bin", "r");
    unsigned long sum = 0;
    for (int byte; (byte = getc(file)) != EOF;) sum += byte;
    printf("%lu\n", sum), fflush(stdout);
    if (argc > 1) sleep(atoi(argv[1]));
}
