/* Says that it has started, and two seconds later adds up the bytes of data.bin. */
#include <stdio.h>
#include <unistd.h>

int main(void) {
    puts("started"), fflush(stdout);
    sleep(2);
    FILE *file = fopen("data.bin", "r");
    unsigned long sum = 0;
    for (int byte; (byte = getc(file)) != EOF;) sum += byte;
    printf("%lu\n", sum);
}
