/* Sleeps for so many seconds, after setting an alarm for so many if a second number is given. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    if (count > 2) alarm(atoi(words[2]));
    puts("asleep");
    fflush(stdout);
    sleep(atoi(words[1]));
    puts("awake");
}
