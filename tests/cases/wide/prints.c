// prints MIB SECONDS [scratch]: prints so much in one write, sleeps, and exits with 0. With `scratch`, it first
// writes a file as large and removes it.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    // Output waits longer for its checkpoint if the heap is large. Most of this is never touched.
    char *volatile heap = malloc(1000 << 20);
    long bytes = atol(words[1]) << 20;
    memset(heap, 'x', bytes);
    if (count > 3) {
        int file = creat("scratch", 0644);
        if (write(file, heap, bytes) != bytes) return perror("scratch"), 1;
        close(file);
        unlink("scratch");
    }
    if (write(1, heap, bytes) != bytes) return perror("write"), 1;
    sleep(atoi(words[2]));
    return 0;
}
