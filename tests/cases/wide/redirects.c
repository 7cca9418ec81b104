// redirects dup2|sendfile: one OS thread prints all of `lines` in one call. Meanwhile another points descriptor 1
// at `file`, or copies to `file` from the descriptor that the first is printing from.
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <sys/sendfile.h>
#include <unistd.h>

static char text[16 << 20];
static volatile int has_begun;
static int lines, redirects;

static void *print(void *unused) {
    has_begun = 1;
    long len = redirects ? write(1, text, sizeof text) : sendfile(1, lines, NULL, sizeof text);
    return len < 0 ? text : unused;
}

int main(int count, char **words) {
    char taken[4096];
    pthread_t printer;
    void *failure;
    int file = creat("file", 0644);
    lines = open("lines", O_RDONLY);
    redirects = !strcmp(words[1], "dup2");
    if (pread(lines, text, sizeof text, 0) != sizeof text) return 2;
    pthread_create(&printer, NULL, print, NULL);
    while (!has_begun) usleep(1000);
    usleep(5000);
    if (redirects ? dup2(file, 1) < 0 : write(file, taken, read(lines, taken, sizeof taken)) < 0) return 3;
    pthread_join(printer, &failure);
    return failure != NULL;
}
