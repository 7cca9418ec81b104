/* Calls its library. With an argument, it then crashes inside the C library. */
#include <stdio.h>
#include <stdlib.h>

unsigned step(unsigned);

int main(int count, char **args) {
    if (count > 1) return atoi(args[count]) + 1;
    printf("%u\n", step(1));
}
