// Sleeps for 16 s, and prints when it began.
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    long began = time(NULL);
    sleep(16);
    printf("%ld\n", began);
    return 0;
}
