// Waits for something that never comes, and saves its state between looks, so many ms apart.
#include <stdlib.h>
#include <tidewater.h>
#include <unistd.h>
int main(int count, char **words) {
    for (;;) {
        if (atoi(words[2])) tw_checkpoint();
        usleep(1000 * atoi(words[1]));
    }
}
