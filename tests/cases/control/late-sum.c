/* Says that it has started, and two seconds later adds up the bytes of data.bin, which it maps if it was built with MAPPED. It then lingers for as many
   seconds as its argument says. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    FILE *file = fopen("data.bin", "r");
    unsigned long sum = 0;
#ifdef MAPPED
    long size = lseek(fileno(file), 0, SEEK_END);
    unsigned char *bytes = mmap(NULL, size, PROT_READ, MAP_PRIVATE, fileno(file), 0);
#endif
    puts("started"), fflush(stdout);
    sleep(2);
#ifdef MAPPED
    for (long at = 0; at < size; at++) sum += bytes[at];
#else
    for (int byte; (byte = getc(file)) != EOF;) sum += byte;
#endif
    printf("%lu\n", sum), fflush(stdout);
    if (argc > 1) sleep(atoi(argv[1]));
}
